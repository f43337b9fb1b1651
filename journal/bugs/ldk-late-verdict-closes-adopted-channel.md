# After a late verdict, a plainly started LDK node closed a healthy adopted channel for an HTLC that it had collected long before

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** An incoming HTLC was pending at the backup, and was collected after the start. Then the cluster's verdict on another channel came late. The next payment over the adopted channel was refused as a refund.

**Cause.** A plain run did not follow an adopted channel's commitments while nothing was contested, so it compared with the HTLCs of the start. This was a regression of the fix of `ldk-late-verdict-doubts-nothing` (c56f49f).

**Fix.** Every run follows them.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
