# After three replicas restart, a neighbour's preimage closes a channel for an HTLC that its node has failed

- State: fixed
- Harm: stops
- Found by: a developer, by reading
- Test: `a_neighbours_preimage_closes_no_channel_for_a_failed_htlc_after_a_restart` in `crates/claims/tests/chain/crossings.rs`

**How it shows.** A node fails an HTLC while its peer is away, and another node saves that preimage. After a restart of the replicas, they close the channel to claim the HTLC.

**Cause.** Only [memory](neighbours-preimage-closes-channel.md) says that the preimage was another node's. A replica that does not know defends the HTLC.

**Fix.** [A preimage stays with its node](../outcomes.md#a-preimage-stays-with-its-node), so no record has another's.

**Cost.** Each node must save the preimage of its own part of a shared invoice. One that 0.6.0 has shared counts as the node's own, so it can still close such a channel.
