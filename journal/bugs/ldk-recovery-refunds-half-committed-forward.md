# An LDK recovery can refund a forward that the next peer then claims, if the backup lacks only the payer's revocation

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The stores were backed up before the payer's last `revoke_and_ack` arrived. After a recovery and the next peer's proof, the node refunded 2,000,000 sat, which that peer claimed on chain.

**Cause.** Only committed HTLCs counted as waiting to be forwarded. The payer's revocation moves no commitment of ours, so its greeting was in step, and it sent the revocation again.

**Fix.** An HTLC that awaits that revocation counts too, on guarded and adopted channels.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
