# An open stream can skip a pruned channel's failed HTLC, after the node was cut off

- State: fixed
- Harm: stops
- Found by: the upgrade and the last fixes
- Test: `test_a_replica_that_only_copied_a_tombstone_hides_no_gap` in `testing/faults/tests/test_events_streams.py`

**How it showed.** While the node was cut off, a channel was pruned and the replicas restarted. The first to answer had only copied the tombstone. The stream stayed open, with no `HtlcFailed`.

**Cause.** That replica counts as having told the channel's events (`writer/src/subscription.rs`).

**Fix.** A replica counts a tombstone as told only if it had told the channel's final close, or pruned the channel itself. The stream then ends, and the node reads again.
An independent tester of that fix got round it with a replica that the gateway had never heard, and that had restarted on the copy. Its count is now taken only if all that it started with has been told.

**Cost.** If every replica that the node hears has copied some tombstone without its close, the next restart ends the stream needlessly.
