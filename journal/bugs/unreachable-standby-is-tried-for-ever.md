# A repair tries one unreachable standby for ever

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_standby_that_its_peers_cannot_reach_gives_way_to_another` in `testing/faults/tests/test_pool_repairs.py`

**How it showed.** A standby reached etcd, and none of the cell's replicas. Its successor was refused every 19 s, while a second standby stood idle.

**Cause.** The placer never heard of a refusal.

**Fix.** Agents report refusals, and a repair or drain goes to the standby with the fewest.
