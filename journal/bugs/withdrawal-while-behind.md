# `fee-wallet withdraw` takes the real channels' reserve while the cluster is proven behind

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `test_nothing_is_withdrawn_while_the_cluster_is_behind` in `testing/faults/tests/test_operator_wallet.py`

**How it showed.** The stores were backups from before the node's 30 channels. The command kept 0 sat, and the newer stores came back to an empty wallet.

**Cause.** It counted the channels on stores that were proven old.

**Fix.** It refuses while any replica knows of an open setback.
