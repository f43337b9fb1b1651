# A replica with no Bitcoin node keeps a dead host from being made good

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_successor_with_no_bitcoin_node_holds_up_no_repair_and_counts_for_one` in `testing/faults/tests/test_pool_repairs.py`

**How it showed.** A replica moved to a host that could not reach its Bitcoin node. Another host was then destroyed, and was never replaced, with no reason in `pool status`. Two replicas off the chain also stopped a repair.

**Cause.** The placer ended a move, and counted a majority, by replicas that are ready. A rebuild needs only trusted ones.

**Fix.** A repair counts trusted replicas, and waits for an earlier move only while that one copies.
