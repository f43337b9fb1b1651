# An LDK recovery closed a healthy adopted channel for an HTLC that it had been offering before the backup

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** At the backup one hash was offered over a channel that was then lost, and over a sound adopted one. The first commitment on the sound one was refused as a second forward.

**Cause.** The guard's list of what an adopted channel had signed began with the incoming HTLCs only, so each offered one seemed new. This was a regression of the fix of `ldk-recovery-forwards-twice` (3227c24).

**Fix.** The list begins with the offered HTLCs too. One that may be unsigned joins it when the peer revokes, and that revocation is judged as a signature would be: see `a_payer_cannot_revoke_its_way_to_a_refund_after_a_restart`.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
