# A Core Lightning peer could miss the one `error` that asked it to close a lost channel

- State: fixed
- Harm: stops
- Found by: a run of the live scenes on a crowded machine
- Test: `test_a_cluster_on_old_stores_publishes_no_revoked_commitment[slow peer]` in `testing/faults/tests/test_cln_losses.py`

**How it showed.** In one run of five, the peer's secret proved the cluster to be behind, and the node gave the channel up 2 s later. The peer logged no `error`, and had not closed two minutes on. No revoked commitment went out.

**Cause.** The node's old `channel_reestablish` makes the peer's `channeld` warn and exit. The `error` followed within 70 ms, and was lost if it reached that daemon's socket first. Neither end then hangs up, so no later connection brings another. The first guess, that two connections had crossed, was wrong.

**Fix.** The `error` goes out four times, a second apart. With the peer's socket held open for half a second after its daemon's end, the scene failed before and passes now.
