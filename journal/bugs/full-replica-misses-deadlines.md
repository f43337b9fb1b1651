# A full replica whose Bitcoin node is the only one that works does not close for the HTLCs that it has missed

- State: open
- Harm: money
- Found by: an independent tester of clients' requests
- Test: `a_full_replica_with_the_only_bitcoin_node_closes_for_an_htlc_that_it_has_missed` in `crates/claims/tests/chain/expiries.rs`

**How it showed.** One disk was full, and the other four replicas' Bitcoin nodes were down until an incoming HTLC had expired. Its preimage was known, and 3,000,100 sat were never claimed. Room on that disk, or any second node, ends it.

**Cause.** A watcher takes its deadlines from its own replica's records, and a full replica copies no update.

**Tried.** No fix was built. Copying updates would use up the reserve that closes need, which [an earlier fix](needless-votes-burn-full-reserve.md) stopped. What is left is to watch deadlines from copies that are kept only in memory, or to have blind replicas go by a peer's height, which one wrong node could then set.
