# A new writer got the signatures of a stale forward from a frozen channel

- State: fixed
- Harm: money
- Found by: reading, and an independent tester of the clients
- Test: `a_new_writer_recalls_no_signature_for_a_stale_offer_from_a_frozen_channel` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** A step with a forward was saved, its answer was lost, and the channel was frozen. Half a delta after the offer's expiry a new writer sent the step again, and got the signatures. A payee that is given those can publish its commitment and claim, after the payer has been refunded.

**Cause.** [Signatures are withheld](waiting-forward-outlives-its-refund.md) for a stale offer that our commitment lacks. The writer took that commitment from its own read, and a frozen channel gives none.

**Fix.** A recalled step with a stale offer is judged by our commitment in the frozen state, which the writer looks up. It no longer keeps the commitments of sealed channels. `testing/model/src/stale_offers.rs` has the whole rule.

**Cost.** Such a recall takes one more round. Until a new writer has a height, a recalled step with an offer that our commitment lacks ends as `Unknown`.
