# One backup from a past setback ended the wait for a proof at once, and a revoked commitment was published

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `it_lasts_for_a_minute_in_which_a_majority_serves_whatever_restarts_meanwhile` in `crates/consensus/tests/protocol/proof_wait.rs`

**How it showed.** All five were restored with an HTLC overdue, four from after a setback and one from during it. The commitment went out 2 s after the start, and the node's proof came at 20 s. No release had this bug.

**Cause.** A store that starts with an open setback ends the wait, since the setback holds all closes anyway. It did so even when its peers had shown that setback to be over.

**Fix.** Only a setback that is still open ends the wait. Another tester found the same mistake where a proof raises an alarm and opens no setback, which `a_proof_that_opens_no_setback_does_not_end_it` shows.

**Since 0.5.0.** No proof ends the wait any more. See [salvage](../salvage.md).
