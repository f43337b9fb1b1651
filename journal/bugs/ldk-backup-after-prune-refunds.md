# An LDK node on an old backup refunded a paid forward if the paying channel had been pruned before its start

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_backup_refunds_nothing_if_the_paying_channel_was_pruned_before` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The payer stayed away while the payee was paid and its channel was closed and pruned. `recover` then found nothing amiss, and the guard signed the refund of 2,000,000 sat.

**Cause.** A tombstone has no state to compare, so the channel never counted as behind.

**Fix.** For each pruned channel, a start forbids refunds of the incoming HTLCs that the node's record shows it to have offered and whose preimages the cluster holds. A backup from before the forward is covered only if the tombstone has the preimage.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
