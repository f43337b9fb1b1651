# A full replica whose Bitcoin node was the only one that worked did not close for the HTLCs that it had missed

- State: fixed
- Harm: money
- Found by: an independent tester of clients' requests
- Test: `a_full_replica_with_the_only_bitcoin_node_closes_for_an_htlc_that_it_has_missed` in `crates/claims/tests/chain/expiries.rs`

**How it showed.** One disk was full, and the other four replicas' Bitcoin nodes were down until an incoming HTLC had expired. Its preimage was known, and 3,000,100 sat were never claimed. An ordered close was not published either.

**Cause.** A watcher took its deadlines from its own replica's records, and a full replica copies no update. Copies would use up the reserve that closes need, which [an earlier fix](needless-votes-burn-full-reserve.md) stopped.

**Fix.** A full replica notes the channels of which its peers list more than it holds. While no peer with room reports a height within a block of its own, it makes a look at each, stores nothing of it, and hands the view to its watcher. The watcher keeps the view until the stored record covers it. A close still needs its own trusted look, so an old view closes nothing.

**Cost.** Only during those two faults: a look for each channel that changes, eight at a time. A close that this replica proposes logs one state in its reserve. A full replica that has also rebooted is not trusted until it has room, and begins no close.
