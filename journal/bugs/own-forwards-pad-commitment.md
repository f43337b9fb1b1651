# Small HTLCs that we forward onto a channel price its commitment out, and a large forward on it is lost

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `our_own_small_forwards_price_no_commitment_out` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** 479 forwards of 354 sat went out on the channel that a forward of 500,000 sat had come in on, or gone out on. At 50 sat/vB the commitment cost twice what it saves, and did not confirm.

**Cause.** Only a forward's incoming commitment was judged, once. The node's `max_accepted_htlcs` does not bound the HTLCs that it offers.

**Fix.** A forward is declined as `OnwardPadded` if it would leave an HTLC of the onward commitment beside more than 50 small ones that it cannot pay for at 50 sat/vB (`writer/src/forwards/padding.rs`).

**Cost.** A channel with a larger HTLC and little balance of ours takes only 50 small forwards at once. A node that asks beforehand [has its own rule](asking-node-pads-onward.md).
