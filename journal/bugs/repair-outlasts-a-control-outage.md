# A repair's wait does not start again when etcd returns

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_repair_that_etcd_kept_through_an_outage_waits_again` in `testing/faults/tests/test_pool_repairs.py`

**How it showed.** etcd came back with a repair in its map, and the standby started a successor at once. After a blackout, that could replace a replica which was only slow to boot.

**Cause.** The agent read the old map before a placer had withdrawn the repair.

**Fix.** An agent begins no repair in its first 10 s in touch with etcd, or in `repair_after_s` if that is less.
