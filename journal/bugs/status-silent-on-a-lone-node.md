# `status` said nothing when a cluster's only node had gone

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `testing/faults/tests/test_operator_nodes.py`

**How it showed.** With the only node cut off and 30 channels open, `status` said `SERVING` with no warning. The alert did fire.

**Cause.** The warning of a node that reaches no majority was given only where there were several nodes.

**Fix.** It is also given for a lone node that has open channels and reaches no replica.
