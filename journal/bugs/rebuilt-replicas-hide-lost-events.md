# An open stream skips all of a pruned channel's events if the replicas were rebuilt meanwhile

- State: open
- Harm: wrong answer
- Found by: a tester who checked a record of clients' calls
- Test: `faults/tests/open/test_rebuilt_replicas_hide_lost_events.py`

**How it showed.** 30 s after the node's links returned, its stream was open with 0 events: no `Frozen`, `FundingSpent`, `HtlcFailed` or `Resolved`. The node never reads again. It takes the node cut off for over 100 blocks, while each replica that told the events is rebuilt on an empty store, as a move also does.

**Cause.** The code in crates/writer/src/subscription.rs sees a gap only if a new run's `tombstones.at_start` exceeds the count told. An empty store starts with 0 (crates/consensus/src/event_log.rs) and copies tombstones afterwards.

**Left to try.** Count tombstones that a rejoin copies as `at_start`, or end the stream when a replica's incarnation changes while its events were uncollected.
