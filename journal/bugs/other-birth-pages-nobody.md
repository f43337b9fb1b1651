# After a mistaken bootstrap every alert cleared, while the node saved nothing

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_a_node_of_another_birth_is_not_connected` in `testing/faults/tests/test_operator_status.py`

**How it showed.** Five machines booted without their disks, and somebody answered the page with `bootstrap`. Prometheus then had no alert and `status` no warning, although no real channel was watched.

**Cause.** A replica counted the pings of a node of any birth, and `status` did not look at its bundle's birth.

**Fix.** Such pings do not count, so `QuorumwatchNodeCutOff` pages. `status` warns if the cluster is not of the birth that its bundle names.

**Left.** The page ends after an hour, as for a node that has stopped. `status` still says `SERVING`, since a new birth can be on purpose.
