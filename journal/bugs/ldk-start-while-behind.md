# An LDK node that started on a cluster that was behind went on from the backup when the newer stores returned

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the LDK connector
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The loss was proven, a standby started while the peers were away, and the operator brought the newer stores back. The node broadcast a revoked commitment of an adopted channel, and the peer took 9,997,074 sat. In other runs a confirmed key was gone, or no node could start again.

**Cause.** The guard let its held writes go once the cluster was no longer behind, whether the loss had been accepted or the stores had returned. It never read again, and its first entry outranked the newer log.

**Fix.** A node that starts while the replicas wait for a proof, or are behind, reads the values again before it writes, and once more when that is over. If they hold later entries than it has read, it stops with `Behind`, and its next start reads those (`ldk/src/store/origin.rs`). Until then it signs no adopted commitment.

**Cost.** Such a start reads the store up to twice more. A dead node's last entry can turn up late, so without a proof it takes two later entries. After a proof one is enough, which can stop a node once for no reason.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
