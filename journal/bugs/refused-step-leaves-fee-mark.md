# A refused step can lower a channel's capacity for good

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients and gateway
- Test: `test_a_refused_fee_rise_bounds_no_later_payment` in `testing/faults/tests/test_admission_fees.py`

**How it showed.** A fee rise with a wrong secret was refused. An ordinary payment was then refused as over the fee limit.

**Cause.** The writer saved the mark before the replicas had checked the step, and could decline its forwards afterwards.

**Fix.** A majority first tries the step out, which stores and releases nothing (`Inquiry::Trial`). Once the mark has gone out, the step's forwards are not judged again, and a loss of the majority ends as `Unknown`.

**Cost.** One more round trip for a step that raises a mark. Replicas of 0.3.0 cannot try a step out, so while three of them answer first, the old order holds.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
