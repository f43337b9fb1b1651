# A bad `host.chain` passed every check, and then no replica could start again

- State: fixed
- Harm: stops
- Found by: a tester who followed the operator's manual
- Test: `test_a_chain_that_no_replica_could_use_is_refused` in `testing/faults/tests/test_pool_folder.py`

**How it showed.** With `user` beside `cookie_file`, `pool renew` and `pool upgrade` succeeded, and three killed replicas never returned.

**Cause.** Nothing checked a host's own `chain` before a start.

**Fix.** The offline commands build each host's cluster file. The agent reports what would stop a replica's next start, and the pool is then not settled.
