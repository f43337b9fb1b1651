# A step with two crossed commitments is declined as a forward, though it only fails HTLCs

- State: limit
- Harm: minor
- Found by: a tester
- Test: `crossed_commitments_that_are_declined_together_are_saved_apart` in `crates/claims/tests/chain/outcomes.rs`

**How it showed.** Our commitment dropped an expired forward, and the peer's, which had been built before it, still listed that. One step with both was refused as `Expired`. Two steps passed.

**Why it stays.** That step has the same HTLCs and balances as one that drops a failed forward and [offers its twin](twin-forward-is-not-judged.md), which has to be judged. An empty `new_offers` is also what a node sends that states none. Telling them apart takes a new field, and guessing would let a forward pass unjudged.

**The bound.** The refusal closes nothing, and the node saves the two commitments apart.
