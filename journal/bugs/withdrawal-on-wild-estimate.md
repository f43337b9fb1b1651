# `fee-wallet withdraw` paid what one Bitcoin node estimated

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `test_one_wild_node_does_not_set_a_withdrawals_fee` in `testing/faults/tests/test_operator_wallet.py`

**How it showed.** One node said 1,500 sat/vB while blocks asked 2, and a withdrawal paid 50,964,000 sat in fees.

**Cause.** The rate and its cap both came from the host's own node. That node's floor could lift the cap too.

**Fix.** Neither may exceed the median of the rates in the replicas' statuses.

**Cost.** On a host whose node has a floor over the cap, the command refuses, and must be run on another.
