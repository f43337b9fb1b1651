# If the disks filled just as an adopted channel got a commitment, and the LDK node's ballast could not take it, the node closed that channel only after a restart

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `a_node_that_has_saved_nothing_since_its_start_closes_too`, `the_one_before_is_if_the_disks_did_not_take_it` and `a_monitor_closes_for_a_preimage_that_came_after_such_a_commitment` in `crates/ldk/tests/node/full_disks.rs`

**When.** The [ballast](ldk-filling-disks-need-a-restart.md) was of no help if the disks were down to their reserve, if the node had saved nothing since its start, or if it had been halved too often. Without a restart or room, a forward on that channel was lost.

**Cause.** LDK's monitor asks only for its newest commitment, and that was saved nowhere.

**Fix.** The guard's `Watch` [keeps the update from the monitor](../ldk-faults.md#a-commitment-that-cannot-be-saved) until the store has it. The ballast is gone.

**Cost.** Each commitment of an adopted channel takes two commits, in place of one.
