# On the cluster's store a failover lost a held funding, and kept its channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients
- Test: `a_standby_sends_the_funding_that_was_held` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** Random stops left 7 of 78 channels unfunded with no alarm, and a zero-conf one became usable.

**Cause.** LDK offers the transaction again only while the saved manager awaits the first monitor.

**Fix.** The store keeps the transaction from the first `may_broadcast` that holds it. `read_monitors` gives it to the broadcaster if all its guarded channels are open, and otherwise the opening ends with an `Alarm`. A note alone could not tell whether it had been sent.

**Cost.** Two small writes for an opening. A transaction that the node queues before it asks can still be lost, as on a stock node.
