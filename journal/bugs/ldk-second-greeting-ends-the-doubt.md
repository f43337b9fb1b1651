# An adopted peer that was ahead ended its doubt by greeting a closed channel, and the payer was refunded

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The peer had a forward that the restored store lacked. LDK closed on its greeting, the line dropped, and it greeted again. The payer was refunded what the peer could claim. A close before the first greeting did the same. A regression of 410f815.

**Cause.** LDK tells the number of the peer's commitment only for an open channel. Without that number the peer counted as in step.

**Fix.** Such a greeting speaks only for our own commitment, which is then signed. It ends no doubt that holds back an incoming HTLC. The cost: if LDK has closed an adopted channel in doubt, an honest peer's greeting no longer frees a refund that waits for it. That takes `vouch_for`, or the payer's channel closes.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
