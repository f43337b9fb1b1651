# A restart that could not begin kept a cell's other replicas from theirs

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a_restart_that_cannot_happen_holds_up_no_other` in `crates/pool/tests/pool/progress.rs`

**How it showed.** With `--check` failing in slot 0, a full cell never got its larger budget.

**Cause.** The first slot that was due always had the turn.

**Fix.** A slot with a fault goes last, for an upgrade and for a new sibling. Since the turn can now pass on, the agent asks again after `--check` whether the replica is spare.
