# For a while before any release, three stores that returned together dropped their stand-ins' last update without `replace`

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `three_stores_that_return_together_from_a_second_setback_wait_for_the_operator` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** In a second setback, three stand-ins had saved an update alone. The operator swapped all three at once, the cluster served without that update, and a close published the revoked commitment.

**Cause.** [A fix for old copies](old-store-reopens-setback-in-blackout.md) let a store that had seen a setback end pass for whole on a doubted peer's word.

**Fix.** That is undone. Where the two stand-ins that are left look like old copies, they count as lost, so the operator is asked either way.
