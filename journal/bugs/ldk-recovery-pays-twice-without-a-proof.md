# An LDK recovery paid a waiting HTLC a second time, if the channel that had paid it was closed since the backup

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_repeat_none_over_a_channel_that_has_closed` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** An HTLC of 2,000,000 sat was waiting in the backup. The next peer got it over an adopted channel, and closed that cooperatively. The recovery paid it again over a guarded one, with no alarm.

**Cause.** Only a proven loss forbade a repeat, and a peer that has closed shows no proof.

**Fix.** A doubt forbids it too. The commitment waits until the doubt ends, with an `Alarm`. If the channel in doubt is gone, the outgoing one is held up until the operator vouches or closes it, or an HTLC falls due.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.

On whole images from the window [a limit is left](ldk-images-repeat-a-forward-over-a-newer-channel.md).
