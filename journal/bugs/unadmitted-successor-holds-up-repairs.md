# A successor that was never admitted stops every repair of its cell

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_successor_that_was_never_admitted_holds_up_no_repair` in `testing/faults/tests/test_pool_repairs.py`

**How it showed.** An operator ran `pool place --old-store`, and then found no need for `admit`. A host that died later was never replaced, and neither `pool status` nor the alert for a waiting move said why.

**Cause.** The placer began nothing while any successor waited, and one with a store waits for ever.

**Fix.** A repair goes ahead, since the votes already order rivals. A drain names the successor as its reason, and the manual says how to call one off.
