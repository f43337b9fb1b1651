# An LDK node whose store was restored with the cluster could order the close of a revoked commitment before any peer had greeted it

- State: fixed
- Harm: revoked state
- Found by: a developer of the LDK connector
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** All five stores were restored, and the node's with them. LDK closed a channel at its start, as it does for an overdue HTLC, and the cluster froze it at a revoked commitment.

**Cause.** After all five were down, the cluster waits for a proof only with closes that nobody ordered. LDK's own closes are orders.

**Fix.** A node that starts on the cluster's store during that wait holds its force closes until the wait is over.

**Cost.** Such a close is up to a minute later.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
