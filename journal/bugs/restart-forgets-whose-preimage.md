# After three replicas restart, a neighbour's preimage closes a channel for an HTLC that its node has failed

- State: open
- Harm: stops
- Found by: a developer, by reading
- Test: `a_neighbours_preimage_closes_no_channel_for_a_failed_htlc_after_a_restart` in `crates/claims/tests/chain/crossings.rs`

**How it shows.** A node fails an HTLC while its peer is away, and another node saves that preimage. After a restart of the replicas, they close the channel to claim the HTLC.

**Cause.** Only [memory](neighbours-preimage-closes-channel.md) says that the preimage was another node's. A replica that does not know defends the HTLC.

**What a fix needs.** No code was tried. The record must say whose preimage it is, and the node's own save must outrank that in every merge.
A mark beside the preimage is unsafe: three replicas that took the node's own save as the first word would copy the mark from a fourth, and give up an HTLC that is paid. So a neighbour's preimage has to be a fact of another kind, which the node's save or forward replaces on all of its channels.
