# With a removed node's bundle, `status` said that all five replicas were down

- State: fixed
- Harm: minor
- Found by: a tester of many nodes
- Test: `test_status_names_a_lone_node_that_has_gone_and_tells_a_removed_one_so` in `testing/faults/tests/test_operator_nodes.py`

**How it showed.** It told the operator to start five replicas that served.

**Cause.** Each refusal counted as silence.

**Fix.** It names the removal.
