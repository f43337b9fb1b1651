# After an LDK recovery with a channel that is proven lost, a waiting HTLC that another peer fails closes its healthy incoming channel

- State: fixed
- Harm: stops
- Found by: a developer, by reading
- Test: `restored_stores_lose_none_that_a_third_peer_fails` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_lose_none_that_a_third_peer_fails` in `crates/ldk/tests/node/lost_forwards.rs`, `a_recovery_loses_none_that_a_third_peer_fails` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** In the test. An HTLC that was waiting at the backup went to a peer that was in step, which failed it. The guard refused the refund, and closed the payer's channel.

**Cause.** A lost channel forbids the refund of every hash that was waiting, though the forward has shown that this HTLC was for another peer.

**Tried.** No fix. The records name hashes, not HTLCs. Dropping the hash at that forward could refund a second part of the payment that the lost channel has carried.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md). Restored stores let no node start or recover. On a sound cluster a recovery closes every channel, and the cluster settles both ends on chain. So that close is now the rule, and loses nothing.
