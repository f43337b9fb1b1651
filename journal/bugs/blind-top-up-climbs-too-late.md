# Where nodes give no block rates and estimates are too low, a close that is topped up in its last blocks climbs too late, and loses its HTLC

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_blind_close_that_is_topped_up_with_no_block_to_spare_climbs_at_once` in `crates/claims/tests/chain/climbs/starved.rs`

**How it showed.** Estimates said 10 sat/vB while blocks asked 100, and the only coin had 2,500 sat. A deposit confirmed 3 blocks before an HTLC of 5,000,000 sat expired. The close and the HTLC's claim each missed a block, and the payer took it.

**Cause.** [An earlier fix](blind-top-up-burns-a-starved-close.md) excuses every block of unknown rate while the coins are too small, however late it is.

**Tried.** Counting those blocks again once any HTLC's own claim was due won this scene. It was undone, because [one overdue HTLC of 1,000 sat then burnt a fifth of a large one](small-htlc-burns-a-starved-close.md), with correct estimates and at a payer's choice. Not tried: letting such misses unlock only the budget of the HTLCs that are due, or going by the dearest HTLC.

**Fix.** Where blocks tell nothing, a claim with an HTLC that has been wholly at risk for 7 blocks bids 12 times the estimate and 50 sat/vB at once. Only the value of those HTLCs pays for that.
