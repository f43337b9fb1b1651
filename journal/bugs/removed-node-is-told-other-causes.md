# A removed node was told of another writer, or that no replica answers

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_removed_node_is_told_so_by_its_gateway_and_by_each_command` in `testing/faults/tests/test_nodes.py`

**How it showed.** Its gateway advised a takeover. `close` blamed another writer in 14 of 60 runs, and `node list` an outage in all.

**Cause.** Calls ended as `Fenced` whatever had ended the writer, and `node list` took refusals for silence.

**Fix.** A client that never had an epoch ends its calls with the true cause. The gateway asks its writer whether the node was removed, and says so to later calls. They stay `fenced`: a first version refused them, and a tester showed that a saved step's resend then heard "nothing changed".

**What stays.** A running writer of the Rust library still ends as `Fenced`, on which the connectors stop. `Writer::is_removed` tells the two apart.
