# A restored cluster does not sweep the peer's close of a channel that was opened after its backups

- State: open
- Harm: money
- Found by: an independent tester of the fixes, by reading
- Test: `a_lost_channel_that_the_backups_lack_is_watched` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** All five stores were restored from backups that lacked a channel, and its loss was proven and accepted. The channel [is listed](ldk-lost-new-channel-is-in-no-list.md), with no funding outpoint. Our output of the peer's close stays unspent. Nobody else can take it, and its key derives from the seed.

**Cause.** The stores hold nothing of the channel but the proof, so the replicas have no outpoint to watch.

**Tried.** Only the node knows the outpoint and the parameters, and no request carries them without opening a channel. A fix needs a new one.
