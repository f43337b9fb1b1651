# A forward is admitted from a commitment that tiny HTLCs have made too dear to confirm

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_a_forward_from_a_padded_commitment_is_refused_or_defended` in `testing/faults/tests/test_admission_forwards.py`

**How it showed.** At 50 sat/vB, 480 HTLCs of 354 sat put our commitment over its budget, and a forward of 1,000,000 sat was lost.

**Cause.** Admission counted only the HTLC's own claim, and left the weight of the peer's HTLCs out.

**Fix.** A forward is declined as `IncomingPadded` if the smaller HTLCs of its incoming commitment put that over its budget (`writer/src/forwards/padding.rs`). The fee wallet must cover the whole weight of each commitment with an HTLC of ours.

**Cost.** A peer can still pad after the forward. Refusing that commitment would let any payer close a channel, and padding with larger HTLCs looks like an honest burst. So the bound is the node's `max_accepted_htlcs`, of at most 50.
In a fee spike, a peer that pads channels on which we have HTLCs raises the wallet's need, and can stop forwards sooner.
