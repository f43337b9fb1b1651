# An LDK recovery on restored stores can forward a waiting HTLC a second time, if it first went over a channel that is newer than the backup

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `restored_stores_repeat_none_over_a_newer_channel` in `crates/ldk/tests/node/lost_forwards.rs`, `a_recovery_repeats_none_over_a_newer_channel` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** In the test. An HTLC was waiting at the backup, and then went over a new channel with the same peer. The peer closed that without a proof, and the recovery offered the HTLC again over the older channel.

**Cause.** Only a channel that the store has can be in doubt, and the older one was in step.

**Tried.** No fix. Neither the node nor the cluster has any record of that channel. Holding every waiting HTLC after every recovery would cover it, but nothing could end that wait.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md). Restored stores let no node start or recover. On a sound cluster a recovery closes every channel, and the cluster settles both ends on chain.

On whole images from the window [a limit is left](ldk-images-repeat-a-forward-over-a-newer-channel.md).
