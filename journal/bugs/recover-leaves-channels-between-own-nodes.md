# A channel between two of a lost cluster's nodes stays locked for ever

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_recover_sweeps_a_channel_between_two_nodes_once_the_cluster_is_lost` in `testing/faults/tests/test_nodes.py`

**How it showed.** `recover` listed both ends, asked for their peers to force-close, and waited. All 10,000,000 sat were the operator's. No release had several nodes.

**Cause.** Recovery relies on the peer to close. Here the peer is a node of the same cluster, for which nothing may sign a commitment either.

**Fix.** The seed gives both funding keys, so `recover` sweeps the funding output itself. That needs no state, and so can publish no revoked one. It is not done beside a cluster that may serve.

**Left.** A funding key derives from the channel's id, so each end must be in a backup or a store. A channel between two clusters that are both lost would take both seeds in one command, and stays locked as it did in 0.4.0.
