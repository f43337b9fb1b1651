# After a long outage, a channel could be pruned before its preimage reached the incoming channel

- State: fixed
- Harm: money
- Found by: a reading of the code
- Test: `a_preimage_reaches_the_last_of_many_channels_before_its_own_is_pruned` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** The peer claims a forward on chain while all replicas are down, and over 100 blocks pass. With tens of thousands of channels, the replicas then prune the outgoing channel and never save the preimage on the incoming one.

**Cause.** The watcher searched 10,000 channels a tick for a preimage that the chain had shown, and forgot it with the channel that showed it.

**Fix.** The search is gone. The replica saves the preimage at once on every channel that its index has for the hash, and does the same for one that a tombstone brings. A channel's failures are also reported before it is pruned.
