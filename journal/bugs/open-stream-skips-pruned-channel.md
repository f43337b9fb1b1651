# An open stream skips the events of a channel that is pruned while the node is cut off

- State: fixed
- Harm: stops
- Found by: a reading of the code
- Test: `a_stream_ends_only_if_a_restart_has_lost_the_events_of_a_pruned_channel` and the test after it in `crates/claims/tests/chain/streams.rs`

**How it showed.** The node is cut off while a channel closes and is pruned, and the replicas are restarted. The stream stays open and never carries that channel's events, so the node has no cause to read it. The same happens when a replica drops events that were not collected.

**Cause.** A replica that starts tells its events again, but not those of pruned channels, and the writer could not tell that it had missed any.

**Fix.** A pong says how many channels the replica has pruned, and how many it had at its start. The stream ends if a replica has started with more than the writer has heard the events of, or has dropped events unread. No other restart ends it.

**Cost.** A pong has 16 more bytes, which 0.3.0 passes over. A stream can end although another replica still had the events.
