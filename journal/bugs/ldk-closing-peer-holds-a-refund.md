# After an LDK recovery, a third peer's force close held up a refund until its healthy channel closed

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_refund_waits_only_until_the_peers_known_commitment_is_buried` in `crates/ldk/tests/node/closed_channels.rs`

**How it showed.** A peer closed its idle guarded channel while the node was down. After a recovery on a sound cluster, the refund of a waiting HTLC was held up until the payer closed. The `Alarm` did not name the channel that `vouch_for` needed.

**Cause.** Only a greeting ended a doubt, and a peer that has closed sends none.

**Fix.** A guarded channel's doubt also ends once the peer's newest commitment that the node knows is six blocks deep. No later update counts then. The `Alarm` names the channels in doubt, and `vouch_for` also takes one that the cluster has pruned.

**Cost.** After any other close, and any close of an adopted channel, the refund still waits for `vouch_for`. Nothing here shows that such a channel has not paid since the backup.
