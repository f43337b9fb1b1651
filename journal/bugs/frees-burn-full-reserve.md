# A node's ordinary frees use up a full replica's reserve, and after one more failure no channel is closed

- State: fixed
- Harm: money
- Found by: an independent tester of the core
- Test: `frees_that_give_a_full_replica_no_room_take_none_of_its_reserve` in `crates/consensus/tests/protocol/disks.rs`

**How it showed.** One zone's disks were full, and the node put and freed the same 1,000 values. After 1,389,000 frees both replicas counted as hung. A third then stopped, and an HTLC of 3,000,000 sat was lost.

**Cause.** A full replica logged every free, also of values that it had refused. Those give no room back.

**Fix.** It always takes the free of a value that it holds. It takes another only while the others cannot do without it, and only into its spare segments.
