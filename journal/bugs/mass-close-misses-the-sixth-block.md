# In a close of 10,000 channels with a fee wallet that is short for its HTLCs, our own claims can take half of the sixth block, and a few closes confirm in the seventh

- State: fixed
- Harm: minor
- Found by: the last check
- Test: `claims_that_can_wait_are_not_sent_while_closes_need_the_next_block` and the ignored `claims_that_can_wait_leave_the_sixth_block_to_the_closes` in `crates/claims/tests/chain/sixth_block.rs`

**How it showed.** At 3,000 updates a second over 40,000 channels, after a pause of 30 s and two kills, 2 and then 33 of 10,020 closes were one block late. Fees rose from 50 to 65 and 80 sat/vB, and blocks came every 5 s. No money was lost. Release 0.5.0 has 4,650 late on the same trace, by up to three blocks.

A third run had only the three channels with 966 HTLCs late.

**Cause.** The sixth block was full, and 1.6 to 2.4 million of its weight units were our claims on closes that had confirmed earlier. The late closes needed 0.3 to 0.6 million.
The trace's 76,000 pending HTLCs need 16 BTC more than the wallet holds, so premiums shrink to 3% of their size (`LEAST_HEADROOM`). Closes in their last block and the other claims then all bid 81 to 82 sat/vB. Why the late ones ranked lower within that is not traced.

**Fix.** Claims with over 72 blocks left [wait unsent](../room-in-blocks.md) while our closes or a sibling's need the block. On the virtual clock, 549 of 10,000 closes were late before, and none is now.
