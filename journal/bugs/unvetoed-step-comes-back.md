# A step that a read did not show can come back with an old disk, or if three disks were full or the cluster was behind

- State: open
- Harm: wrong answer
- Found by: a developer
- Test: `a_step_that_a_read_has_not_shown_does_not_come_back_with_an_old_disk` in `crates/quorum/tests/protocol/writers/tails.rs`

**How it showed.** Only in a test. A writer dies with a step on two replicas, which then get new disks. The next writer's read lacks the step. One of the old disks is put back, and a later writer adopts it.

**Cause.** A read that all five answer flushes no veto. Nor can one while three disks are full or the cluster is behind, and the node needs its preimages then, so it cannot wait.

**Tried.** A veto for every first read would end the first case. But on restored stores it would stand against [the last update of every channel](last-update-gives-way.md), which risks a revoked state for the sake of a rarer and smaller harm.
