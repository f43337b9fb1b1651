# An LDK node that had started on backups kept that store after the newer ones returned

- State: fixed
- Harm: lost data
- Found by: an independent tester of the clients
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The node started on restored stores, a peer proved the loss, and the operator brought all five newer stores back. The node then started only to recover, which closed both channels, and a key of its own was gone.

**Cause.** Every start wrote an entry before any peer connected. It built on the backup's log, and outranked the newer stores' pages.

**Fix.** While the replicas wait for a proof, a node that has started holds its writes until every channel's peer has greeted it. One that is told `Behind` by then never writes.

**Cost.** After all five replicas were down, a node that starts with a peer away stalls its first payment or write for 5 s. If the proof comes later than such a write, the store has two histories, as a channel would, and the node must recover.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
