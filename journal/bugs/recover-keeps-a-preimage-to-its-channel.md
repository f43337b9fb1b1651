# `recover` did not use a stored preimage on another channel with its hash

- State: fixed
- Harm: money
- Found by: a developer, by reading, before any release
- Test: `a_preimage_that_one_record_holds_claims_the_htlc_of_another` in `crates/claims/tests/chain/rescues.rs`

**How it showed.** Only in the test. The store held a forward's preimage on the onward channel alone, and the incoming HTLC stayed unclaimed.

**Cause.** A replica copies a preimage to the other channels after saving it. `recover` did that only for those that the chain showed.

**Fix.** It does so for every stored one at its start.
