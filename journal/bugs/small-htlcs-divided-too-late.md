# Where nodes did not say what blocks paid, a hidden pin on one small HTLC held up its neighbours for good

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `small_htlcs_are_divided_before_their_fee_is_too_high_for_that` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** Of two HTLCs of 20,000 sat, one was pinned at the miners. The other was not claimed either.

**Cause.** The batch was divided only after three misses. By then it paid so much that no half of it could replace it.

**Fix.** It is also divided once its bid passes a fifth of its outputs.
