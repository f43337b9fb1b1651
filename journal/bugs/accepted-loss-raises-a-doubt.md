# After a loss that 0.4.0 had accepted, a peer's close put all the node's channels in doubt

- State: fixed
- Harm: money
- Found by: a tester of contests and doubts, before their release
- Test: `a_peers_close_at_a_lost_commitment_puts_no_channel_in_doubt` in `crates/consensus/tests/protocol/accepted_losses.rs`

**Cause.** Such a channel is meant to end by its peer's close, at a commitment that the cluster lacks. That was taken for a new loss, so no channel of the node was closed for an HTLC, and an LDK node did not start.

**Fix.** The chain raises no doubt over a channel from before that loss, just as its proofs stop only itself.
