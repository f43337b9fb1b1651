# An open stream skips all of a pruned channel's events if the replicas were rebuilt meanwhile

- State: fixed
- Harm: wrong answer
- Found by: a tester who checked a record of clients' calls
- Test: `a_stream_ends_only_if_a_rebuild_has_lost_the_events_of_a_pruned_channel` in `crates/claims/tests/chain/streams.rs`

**How it showed.** 30 s after the node's links returned, its stream was open with 0 events: no `Frozen`, `FundingSpent`, `HtlcFailed` or `Resolved`. The node never reads again. It takes the node cut off for over 100 blocks, while each replica that told the events is rebuilt on an empty store, as a move also does.

**Cause.** The code in crates/writer/src/subscription.rs sees a gap only if a new run's `tombstones.at_start` exceeds the count told. An empty store starts with 0 (crates/consensus/src/serve/event_log.rs) and copies tombstones afterwards.

**Fix.** The tombstones that a replica has copied when it first catches up count as those that it started with. That covers restored stores too. The writer looks for a gap whenever that count changes.

**Cost.** A stream that began during a rebuild may end once for nothing.
