# With no Bitcoin node, a step that a node has kept for hundreds of blocks can sign a forward whose payer has been refunded

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `with_no_height_a_forward_whose_incoming_channel_is_pruned_gets_no_signature` in `crates/claims/tests/chain/heights.rs`

**How it showed.** A node behind a gateway was down for 250 blocks with a step that it had yet to save, and started while no replica had a height. The step was signed 196 blocks after its offer's expiry, and the payee took 900,000 sat. Release 0.5.0 withholds no signatures at all.

**Cause.** With no height, an offer whose hash no channel has received [counts as the node's own payment](own-payment-waits-for-a-height.md), and a pruned channel has no hashes.

**Fix.** Nothing guesses whose payment an offer is. Each is judged by [the last height and its age](../heights.md), and with no tip at all each is withheld.
