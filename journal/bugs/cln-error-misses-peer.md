# The request to close a channel that the cluster had lost could miss its peer

- State: fixed
- Harm: stops
- Found by: a review
- Test: `test_a_cluster_on_old_stores_publishes_no_revoked_commitment` in `testing/faults/tests/test_cln_losses.py`

**How it showed.** In 2 of 55 runs the node gave the channel up, and the peer did not close it.

**Cause.** The connector sent its `error` to the peer and to `channeld` together. The logs suggest that the node hung up before the first had left.

**Fix.** `channeld` is told only once the peer has hung up, or after two seconds. Then 100 of 100 runs passed.
