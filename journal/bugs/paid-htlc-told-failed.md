# A forward that the next peer was paid for is reported as failed

- State: fixed
- Harm: money
- Found by: an independent tester of other projects' public bug reports and Bitcoin's documents
- Test: `a_forward_whose_preimage_is_saved_upstream_never_fails` and the four tests after it in `crates/claims/tests/chain/refunds.rs`

**How it showed.** The node saved a preimage on the incoming channel, as the rules ask, and the outgoing channel closed at a commitment that had paid the next peer 1,000,000 sat. Six blocks later the cluster sent `HtlcFailed`, so the node refunded the payer too. It took no fault, and one party on both sides could arrange it.

**Cause.** A failure was judged on the outgoing channel's preimages alone, and a preimage was shared only with channels that had received its hash. Commitments whose revocation had come as a fact were read too, so every channel's last payment failed with its close. A replica also told failures before it had caught up.

**Fix.** A preimage is saved on every channel that has its hash, in either direction and whichever comes first. A closing channel on which that HTLC is pending tells it as an event. A replica holds a final close back until it has everything that was saved by then, and leaves out each HTLC whose preimage it holds, also from old events and from reads. An HTLC that only a revoked commitment lists is told only if it is a forward that is still pending upstream.

A payment of the node's own has no incoming channel. If the peer has settled it in one commitment and not yet in the other, the commitments do not show whether it was paid or failed, since a fee change can look the same. The node has the preimage then, and a new rule has it save that on the outgoing channel.

**Cost.** Each forward stores one more fact, in the same flush, and each replica indexes offered hashes too. A failure is told about 0.1 s later, and only by a trusted replica. One whose disk is full does not catch up, and tells it only when it prunes the channel.
