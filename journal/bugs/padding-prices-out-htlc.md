# A forward is admitted from a commitment that tiny HTLCs have made too dear to confirm

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_a_forward_from_a_padded_commitment_is_refused_or_defended` in `faults/tests/test_admission_forwards.py`

**How it showed.** At 50 sat/vB, 480 HTLCs of 354 sat put our commitment over its budget, and a forward of 1,000,000 sat was lost.

**Cause.** Admission counts only the HTLC's own claim (`claims/src/resolver/cover.rs`).

**Tried.** Nothing yet. A forward should count its commitment's whole cost.
