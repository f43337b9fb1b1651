# Where nodes gave no block rates, a close that was topped up in its last blocks climbed too late, and lost its HTLC

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_blind_close_that_is_topped_up_with_no_block_to_spare_climbs_at_once` in `crates/claims/tests/chain/climbs.rs`

**How it showed.** Estimates said 10 sat/vB while blocks asked 100, and the only coin had 2,500 sat. A deposit confirmed 3 blocks before an HTLC of 5,000,000 sat expired. The close and the HTLC's claim each missed a block, and the payer took it.

**Cause.** [An earlier fix](blind-top-up-burns-a-starved-close.md) excused every block of unknown rate while the coins were too small, however late it was.

**Fix.** Those blocks count again once an HTLC's own claim is due: from 3 blocks before a received HTLC's expiry (`claims/src/broadcaster/attempts.rs`).

**Cost.** After a top-up that late, the close may pay up to 40% of its HTLC although the estimate was right.
