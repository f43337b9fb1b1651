# A full replica dropped a preimage that only it had seen on chain

- State: fixed
- Harm: money
- Found by: an independent tester of clients' requests
- Test: `a_preimage_that_only_a_full_replica_sees_on_chain_reaches_the_others` in `crates/consensus/tests/protocol/full_replicas.rs`

**How it showed.** One replica's disk was full, so it missed a forward. Its Bitcoin node was the first back from a long outage, in which the next peer had claimed the HTLC. It pruned the channel, which then read as closed with no preimage. The incoming 3,000,100 sat were never claimed.

**Cause.** The watcher works from its looks at a majority, but a preimage was kept only if the replica's own record listed its hash. The tombstone went by that record too.

**Fix.** A full replica keeps every preimage that a close shows, and its peers copy it. A tombstone drops only the preimages of HTLCs that it knows to be incoming ones.
