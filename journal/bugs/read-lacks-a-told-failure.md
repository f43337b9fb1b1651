# A read lacks a failure that the node was told, while the replicas that answer have not seen the close

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_read_keeps_a_told_failure_when_the_replicas_that_saw_it_are_away` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** Once, 4 s after four Bitcoin nodes had gone.

**Cause.** A replica answered with its stored failures only once its own watcher had called the close final.

**Fix.** It always does. One that [no other replica has copied yet](failure-and-preimage-both-told.md) can still be missing.
