# An LDK recovery on a restored cluster can refund an HTLC that it has since forwarded, if another channel was offering the same hash at the backup

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** An HTLC of 2,000,000 sat was waiting in the backup, while a small one with the same hash was offered to a third peer. The next peer proved its channel lost, and the third greeted in step. The payer was then refunded, and the next peer claimed on chain.

**Cause.** `resume_losses` did not count an HTLC as waiting if its hash was offered on any channel. Only the doubt of that channel then held the hash, and it ended when its peer greeted in step.

**Fix.** The HTLCs are counted. Each incoming one needs an offer of its own on an open channel, and no offer counts if the node has a payment of its own with that hash.

**Left.** An offer whose incoming channel had closed by the backup can [still pass for the forward](ldk-orphaned-offer-passes-for-a-forward.md) of another HTLC with its hash.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
