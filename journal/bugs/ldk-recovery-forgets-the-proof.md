# An LDK recovery that starts after the peer's proof refunds a forward that can be claimed, and doubts no payment

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The node stopped for the proof, the operator accepted the loss, and the peer closed. The recovered node refunded 2,000,000 sat, which the next peer then claimed.

**Cause.** [The fix for a recovery](ldk-recover-on-restored-cluster.md) acts only on a greeting, and a peer that has closed sends none.

**Fix.** At its start a recovery gives up each channel for which the cluster has a proof that the node's commitment is revoked.

A plain start [did not](ldk-plain-start-ignores-guarded-proof.md).

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
