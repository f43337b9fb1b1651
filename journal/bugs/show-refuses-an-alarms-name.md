# `channel show` refused the name that alarms give an added node's channel

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_channel_is_shown_by_the_name_that_logs_and_alarms_give` in `testing/faults/tests/test_operator_nodes.py`

**How it showed.** `NODE.ID` was "neither a channel id nor a funding".

**Cause.** Replicas know a node by its id, and `--node` takes its name.

**Fix.** `channel show` takes that form, unless the bundle or `--node` names another node.
