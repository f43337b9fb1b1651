# A recovery on a restored cluster reported a paid payment as failed, and refunded a forward that could be claimed

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** A peer proved the loss and closed, the operator accepted it, and the node restarted. It then gave `PaymentFailed` for 2,000,000 sat that were paid, with no doubt. In another run it refunded a forward, which the next peer then claimed.

**Cause.** The guard doubted and contested a channel's payments only if the cluster was newer than the node. Here both were equally old.

**Fix.** A peer's proof in a recovery does the same, and the channel's record keeps that for later starts.

**Cost.** The incoming channel of such a forward is closed. Neither the node nor the cluster knows of a forward that was made after both backups.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
