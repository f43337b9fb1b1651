# A restored cluster neither lists nor sweeps a channel that was opened after its backups, even once that is proven lost

- State: open
- Harm: money
- Found by: an independent tester of the fixes, by reading
- Test: `a_lost_channel_that_the_backups_lack_is_listed` in `crates/ldk/tests/node/restores.rs`

**How it showed.** An LDK node proved the loss of such a channel, and the operator accepted it. The cluster's list lacked the channel.

**Cause.** The cluster keeps the proof in a record with no state, which `Channel::exists` leaves out of lists and counts. It has no funding outpoint to watch, so by reading it does not sweep the peer's close. If that is the only proof, an LDK standby that starts after `accept-loss` does not learn that its store is old either.

**Tried.** A node with its own store now [names the channel in an `Alarm`](ldk-new-channel-stops-restored-node.md). Listing the record is a change to the replicas that has not been made. Sweeping needs a new request, with which the node gives the cluster a closed channel's parameters.
