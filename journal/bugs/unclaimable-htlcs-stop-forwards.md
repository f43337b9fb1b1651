# For a while before any release, expired HTLCs that were too small to claim stopped all forwards until fees fell

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for forwards
- Test: `htlcs_that_expired_long_ago_and_are_too_small_to_claim_stop_no_forward` in `crates/claims/tests/chain/forwards/costs.rs`

**How it showed.** Four closes left 1,382 outputs of 900 sat at 5 sat/vB. A wallet of 1,775,000 sat admitted one forward, even 2,400 blocks later.

**Cause.** [Such HTLCs count](spike-admits-small-forwards.md), since fees may fall, and nothing ended that.

**Fix.** On a closed channel they count until 144 blocks after their expiry.
