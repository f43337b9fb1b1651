# A plain start of an LDK node ignored the cluster's proof that a guarded channel is lost, and could fail a paid payment

- State: fixed
- Harm: wrong answer
- Found by: the developer of [the same fix for a recovery](ldk-recovery-forgets-the-proof.md), by reading
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The peer proved the loss once and never greeted again. After `accept-loss`, a start with `connect` doubted no payment.

**Cause.** Only a recovery looked at the proofs in the cluster's records.

**Fix.** Every start writes the channel's [record of the loss](ldk-second-adopted-proof-is-lost.md). A plain one still runs, so that the other peers can show their proofs.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
