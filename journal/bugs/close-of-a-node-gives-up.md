# `close --node` did not retry through an outage, and called the node unknown

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_the_close_of_a_nodes_channel_outlasts_an_outage` in `testing/faults/tests/test_operator_nodes.py`

**How it showed.** With the replicas down for 8 s it failed at once, and the channel stayed open.

**Cause.** The name was checked once, and silence counted as a no.

**Fix.** Only a majority can deny a name. Every question before the freeze shares the one deadline.
