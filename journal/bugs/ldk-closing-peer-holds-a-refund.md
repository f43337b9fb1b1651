# After an LDK recovery, a third peer's force close held up a refund until its healthy channel closed

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_closes_nothing_for_a_queued_refund` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** A peer closed its idle guarded channel while the node was down. After a recovery on a sound cluster, the refund of a waiting HTLC was held up until the payer closed. The `Alarm` did not name the channel that `vouch_for` needed.

**Cause.** Only a greeting ended a doubt, and a peer that has closed sends none.

**Fix.** A guarded channel's doubt also ends once the peer's newest commitment that the node knows is six blocks deep. No later update counts then. The `Alarm` names the channels in doubt, and `vouch_for` also takes one that the cluster has pruned.

**Cost.** After any other close, and any close of an adopted channel, the refund still waits for `vouch_for`. Nothing here shows that such a channel has not paid since the backup.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
