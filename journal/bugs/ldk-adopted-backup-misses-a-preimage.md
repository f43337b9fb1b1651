# After a recovery from a backup with adopted LDK channels, a forward was lost if its onward channel had moved since

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_forward_is_collected_though_its_onward_channel_has_moved` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** A stock node's backup had a forward of 1,000,000 sat pending, and the node then paid the next peer once more. The backup was moved in and recovered. That peer closed and claimed on chain, and the node never took the incoming HTLC.
With the onward channel unmoved it did. A stock LDK node that has lost its state loses the same, and so did 0.4.0.

**Cause.** The old monitor does not know the peer's commitment, so it does not watch that HTLC's output. The cluster watches no adopted channel. The preimage was in a block, and nothing read it.

**Fix.** `Guard::scan_chain` [reads every block since the backup](../ldk-recovery.md#preimages-on-chain), and gives each preimage to the monitors and the replicas that have an incoming HTLC with its hash.

**Cost.** A node has to add that call. One that lacks it takes no peer during such a recovery, and says why.
