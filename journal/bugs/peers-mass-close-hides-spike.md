# A mass close by the peers hid a fee spike, and a penalty was late

- State: fixed
- Harm: late penalty
- Found by: a tester of the chain logic
- Test: `cheap_closes_of_the_peers_in_half_of_each_block_hide_no_rise` and `nor_do_they_end_a_blind_climb` and `closes_of_the_peers_that_fill_each_block_are_outbid` in `crates/claims/tests/chain/crowds.rs`

**How it showed.** Blocks asked 60 sat/vB and had room. A penalty bid 4, 4, 44 and 125, and took 4 blocks.

**Cause.** Every close of our channels counted as our own bid, and a block that was half ours was not read.

**Fix.** A close is our bid only if we offered its rate or paid for it, and [the rest of any block is read](../own-blocks.md).

**Cost.** None.
