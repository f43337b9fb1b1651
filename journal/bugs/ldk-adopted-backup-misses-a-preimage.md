# After a recovery from a backup with adopted LDK channels, a forward is lost if its onward channel has moved since

- State: open
- Harm: money
- Found by: a review
- Test: `a_forward_is_collected_though_its_onward_channel_has_moved` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** A stock node's backup had a forward of 1,000,000 sat pending, and the node then paid the next peer once more. The backup was moved in and recovered. That peer closed and claimed on chain, and the node never took the incoming HTLC.
With the onward channel unmoved it does. A stock LDK node that has lost its state loses the same, and so did 0.4.0.

**Cause.** The old monitor does not know the peer's commitment, so it does not watch that HTLC's output. The cluster watches no adopted channel. The preimage is in a block, and nothing reads it.

**Tried.** By reading only. The guard is given no blocks, and LDK has no call that gives a monitor a forward's preimage. A fix needs both: a listener that the node feeds, and a monitor update that the guard encodes itself.
If the incoming channel is guarded, the operator can take the preimage from the chain and give it to `save_preimage`.
