# An open stream skips a preimage if the replicas restart while the node is cut off

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients and gateway
- Test: `a_preimage_that_only_the_disks_still_have_is_told_after_a_restart` in `crates/claims/tests/chain/streams.rs`

**How it showed.** While the gateway was cut off for 18 s, a peer showed a preimage in the mempool for 2 s and the replicas were restarted one by one. The stream stayed open and never carried it, and the incoming channel was force-closed.

**Cause.** Events are only in memory, and a restart told again of the preimages in blocks, but not of those that were only saved.

**Fix.** A replica that starts tells again of every saved preimage of an HTLC that is pending on a closing channel, whether or not it sees the chain.
