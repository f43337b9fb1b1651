# An LDK recovery refunded a forward that was in the next peer's commitment, if the node had ended before it read that peer's answer

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** An HTLC was waiting in the backup. The node signed it onward and ended. After the restore the next peer's greeting ended the doubt of their channel, and the payer was refunded, though that peer could claim on chain.

**Cause.** A greeting was judged by our commitment alone, and the node had revoked none since the backup.

**Fix.** A peer that has a commitment of its own which the node lacks ends no doubt.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
