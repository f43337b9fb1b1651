# After a recovery, paying a settled invoice again closed a healthy channel of an LDK router

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_forward_that_was_paid_since_the_backup_is_collected` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** The guard took the forward for a repeat, and closed the outgoing channel. No release had this.

**Cause.** [The fix for refunds after a recovery](ldk-recover-refunds-paid.md) also counted the HTLCs of the peers' older commitments, which hold each idle channel's last payment.

**Fix.** Only HTLCs that are still in a commitment of ours count.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
