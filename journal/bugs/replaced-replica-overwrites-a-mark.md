# A replaced replica that starts again overwrites its successor's mark

- State: open
- Harm: minor
- Found by: a tester
- Test: `a_replaced_replica_that_starts_again_leaves_its_successors_mark` in `crates/consensus/tests/protocol/moves.rs`

**How it shows.** Stop a replica, move it, and wait for five ready ones. Start the old process once more, on a host that has not rebooted. Before it exits as superseded, it writes its mark over the successor's. The right mark is back within 2 s, but `QuorumwatchMarksChanged` fires, and `status` tells the operator to find out who wrote to the bucket.

**Cause.** The old store is trusted at once, and marks for as long as it believes that it holds the slot (`crates/consensus/src/trust/marks.rs`). A mark names no generation, so the successor's looks like a stranger's.

**Next.** Put the generation into the mark, and never replace a later one. That also mends [a replica that is cut off](cut-off-replica-keeps-the-mark.md).
