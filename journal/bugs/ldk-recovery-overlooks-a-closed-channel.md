# An LDK recovery after a plain start on restored stores can forward a waiting HTLC a second time, if the guarded channel that carried it has closed

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `restored_stores_repeat_none_over_a_channel_that_has_closed` in `crates/ldk/tests/node/lost_forwards.rs`, `a_recovery_repeats_none_over_a_channel_that_has_closed` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** In the test. The peer closed the channel that had carried the HTLC since the backup. A plain start on the restored stores saved that close, and the recovery after it offered the HTLC over another channel. Without the plain start the repeat is held up, on the real programs too. There it was also held up after a plain start of 1 s.

**Cause.** `doubt_for_recovery` doubts only the guarded channels that LDK has open.

**Tried.** No fix. Doubting every closed one would [close healthy channels](ldk-long-closed-channel-holds-forward.md), since no peer greets the node on it. The note in `spent.rs` tells a close from before the backup from a later one, but only for adopted channels.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md). Restored stores let no node start or recover. On a sound cluster a recovery closes every channel, and the cluster settles both ends on chain.

On whole images it took [a fix of its own](ldk-images-repeat-a-forward.md).
