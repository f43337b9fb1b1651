# An interrupted `certificates rotate` counted as a finished step

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `test_an_interrupted_rotation_takes_the_same_step_again` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** Run again, it took the next step. Hosts were then two steps apart, and refused each other.

**Cause.** The authority's files were the only record of the step, and moved before the bundles were written.

**Fix.** A mark names the step until it has been reported, and a run that finds one takes that step again.
