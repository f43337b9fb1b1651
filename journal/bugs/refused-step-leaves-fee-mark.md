# A refused step can lower a channel's capacity for good

- State: open
- Harm: stops
- Found by: the clients and gateway
- Test: `test_a_refused_step_leaves_no_fee_mark` in `faults/tests/test_admission_fees.py`

**How it showed.** A fee rise with a wrong secret was refused. An ordinary payment was then refused as over the fee limit.

**Cause.** The writer saves the mark before the replicas have checked the step (`quorum/src/writer/admission.rs`).

**Tried.** Nothing yet. The step should be checked before its mark is saved.
