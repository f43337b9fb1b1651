# A second LDK recovery refunded an HTLC that it had forwarded over an adopted channel, if that was in doubt at the backup already

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The stores were backed up after one recovery, while a peer was away and an HTLC of 2,000,000 sat was waiting. That peer returned and got it. After a restore and a second recovery the payer was refunded, and the peer claimed on chain.

**Cause.** `doubt_unvouched` skipped a channel that had a record, so that never got the HTLCs which were waiting at this start.

**Fix.** It skips only the channels that are proven lost or vouched for.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
