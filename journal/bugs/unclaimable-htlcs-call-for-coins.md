# An alarm asked for fee coins for HTLCs that were not worth claiming

- State: fixed
- Harm: minor
- Found by: an independent tester of the fixes for forwards
- Test: `htlcs_that_are_too_small_to_claim_call_for_no_fee_coins` in `crates/claims/tests/chain/forwards/costs.rs`

**How it showed.** Closes left 1,382 outputs of 900 sat at 5 sat/vB. For 2,400 blocks an alarm said that claims were waiting for fee coins, which would have confirmed none of them.

**Cause.** A small claim that waits for lower fees was left out of the alarm for claims that are priced out, but not out of this one.

**Fix.** It counts for neither (`claims/src/broadcaster/plan.rs`), until fees have fallen far enough for it.
