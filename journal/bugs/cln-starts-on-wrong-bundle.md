# Core Lightning started with another node's bundle, and its guarded channels closed

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_a_node_with_another_nodes_bundle_does_not_start` in `testing/faults/tests/test_cln_starts.py`

**How it showed.** After a second `setup` with a new node's bundle, the node started, and a peer had closed its channel by force within 15 s.

**Cause.** A channel that the cluster did not know passed for one whose opening a crash had ended. Such a channel also holds back no refund.

**Fix.** Each start compares a guarded channel's keys with those that the cluster derives.
