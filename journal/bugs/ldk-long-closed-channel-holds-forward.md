# An adopted channel that had closed long before an LDK recovery held up, and so closed, two healthy channels

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_closes_nothing_for_a_queued_refund` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** A node had replaced an adopted channel by a guarded one 200 blocks earlier. It recovered on a sound cluster while an HTLC for that peer was waiting. The forward was held up until it expired, and both its channels closed.

**Cause.** Every adopted monitor was taken to have maybe carried every waiting HTLC, and no peer greets the node on a closed channel.

**Fix.** One whose stored monitor has a confirmed close holds no waiting HTLC back. A plain start on restored stores can save a close that came after the backup. So a start that finds incoming HTLCs notes them and the unspent adopted channels in one record, and those channels still count for them. `a_channel_that_closed_after_the_backup_still_holds_up_a_repeat` checks that.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
