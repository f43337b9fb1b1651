# `recover` reported twice what was left on a channel between two of the operator's nodes

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_recover_counts_what_is_left_between_two_nodes_once` in `testing/faults/tests/test_nodes.py`

**How it showed.** Two outputs of 350,000 sat in all were reported as four of 700,000.

**Cause.** It added up each record's outputs, and both ends share one close.

**Fix.** Outputs are counted by outpoint, and closes with unknown HTLCs by txid.
