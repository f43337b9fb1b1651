# While our closes filled the blocks, they went on bidding for a rate that had fallen

- State: fixed
- Harm: money
- Found by: the audit on 8 cores
- Test: `a_fall_in_fees_counts_although_our_closes_fill_the_block` in `crates/claims/tests/chain/backlogs.rs`, and `crates/claims/tests/chain/own_blocks.rs`

**How it showed.** Fees fell from 120 to 50 sat/vB as 10,000 closes were ordered. Their median bid rose from 134 to 176, even after the estimates had fallen, and closes cost three times the least fee.

**Cause.** A block that was half ours said nothing of the market, so the rate of the last one with room stood, however old it was.

**Fix.** [The rest of such a block is read](../own-blocks.md). Behind one that is all ours, three nodes' estimates show a fall.

**Cost.** Estimates that all fall wrongly can cost a new claim a block. A claim's last block, and those that a backlog needs, are not staked on them.
