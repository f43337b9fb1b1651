# `status` named a blackout of all five machines when only two had rebooted

- State: fixed
- Harm: minor
- Found by: a tester who checked a record of clients' requests
- Test: `a_blackout_is_named_only_once_a_majority_serves_and_waits` in `crates/quorumwatch/src/commands/status/tests.rs`

**How it showed.** One zone rebooted while the other three replicas were cut off, and the warning promised a wait of 60 s.

**Cause.** It judged by the replicas that had answered, however few.

**Fix.** It warns only once three are trusted, which is when the wait runs.

**Cost.** None.
