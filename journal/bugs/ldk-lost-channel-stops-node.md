# After `accept-loss`, one lost channel stopped every channel of an LDK node

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** No step was saved on any channel while `status` said SERVING, and restarts did not help.

**Cause.** A fact for a lost commitment gets `ClusterBehind` for good. The guard sent it again for ever, and every step waits for the facts before it.

**Fix.** Once the loss is accepted, that answer is final for an outdated channel, for facts, steps and closes alike. The channel is `Refused`.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
