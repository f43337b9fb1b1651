# Once, a Core Lightning peer did not close a channel that a cluster on old stores had left to it

- State: seen
- Harm: stops
- Found by: a run of the live scenes on a crowded machine
- Test: none of its own. `test_a_cluster_on_old_stores_publishes_no_revoked_commitment[peer]` in `testing/faults/tests/test_cln_losses.py` failed in one run of five

**How it showed.** The peer's secret proved the cluster to be behind, and the node gave the channel up 2 s later. The peer logged no `error`, and had not closed two minutes on. No revoked commitment went out.

**Cause.** Not known. The connector sends its `error` once. Both ends dial at that moment, so the peer may have dropped that connection for the other.

**Left to try.** Drop the first connection just after the greeting, and see whether a later one brings the peer an `error`.
