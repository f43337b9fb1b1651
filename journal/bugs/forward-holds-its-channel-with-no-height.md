# After a start or an outage with no Bitcoin node, a forward that is under way stops its onward channel, so HTLCs there may not be settled in time

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `with_no_height_a_forward_that_is_in_time_holds_up_nothing` in `crates/claims/tests/chain/heights.rs`

**How it showed.** A forward's step that was sent again after a restart ended as `Unknown` for as long as no replica had a height, though no block had come. A node cannot take a commitment back, so fulfils on that channel wait [as they did behind its own payments](own-payment-waits-for-a-height.md). Release 0.5.0 signs it.

**Cause.** With no height the writer cannot tell it from [one whose payer has been refunded](waiting-forward-outlives-its-refund.md).

**Fix.** [The last height counts, with its age](../heights.md). An offer with 30 blocks left is signed for four hours after it.

**Cost.** If all five replicas have restarted blind, and the writer too, the node must tell its tip. Both connectors do.
