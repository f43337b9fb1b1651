# After an LDK recovery with a channel that is proven lost, a waiting HTLC that another peer fails closes its healthy incoming channel

- State: open
- Harm: stops
- Found by: a developer, by reading
- Test: `a_lost_channel_closes_none_for_a_forward_that_another_peer_fails` in `crates/ldk/tests/node/unseen_forwards.rs`

**How it showed.** In the test. An HTLC that was waiting at the backup went to a peer that was in step, which failed it. The guard refused the refund, and closed the payer's channel.

**Cause.** A lost channel forbids the refund of every hash that was waiting, though the forward has shown that this HTLC was for another peer.

**Tried.** No fix. The records name hashes, not HTLCs. Dropping the hash at that forward could refund a second part of the payment that the lost channel has carried.
