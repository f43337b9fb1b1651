# While our closes fill the blocks, they go on bidding for a rate that has fallen

- State: fixed
- Harm: money
- Found by: the audit on 8 cores
- Test: `a_fall_in_fees_counts_although_our_closes_fill_the_block` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** Fees fell from 120 to 50 sat/vB as 10,000 closes were ordered. Their median bid rose from 134 to 176, even after the estimates had fallen, and closes cost three times the least fee.
In the test a due close pays 233 sat/vB after a block of 1,300 closes, and 66 after a block of 10.

**Cause.** A block that is half ours says nothing of the market, so the rate of the last one with room stands, however old it is. Once the estimate falls below that rate, it also counts as proved wrong, which doubles the backlog's premium.

**Fix.** After a block that tells nothing, the old rate falls as far as three nodes' estimates have (`claims/src/plan/market.rs`). The due close now pays 66 sat/vB after either block.
A low estimate must not make a claim late, so the rate stands if the estimates never reached it, or if one of the last three blocks with room asked as little. Those estimates may only lag a rise or a dip.
A claim that has waited for its last block still bids the old rate, with no premium. Without that, 847 of 10,000 closes were late when fees went back to 120 in the sixth block.
