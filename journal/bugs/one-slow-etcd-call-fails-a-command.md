# One slow answer of etcd failed a pool's command

- State: fixed
- Harm: minor
- Found by: CI, and a tester of pools
- Test: `test_an_order_outlasts_a_stall_of_etcd` in `testing/faults/tests/test_pool_folder.py`

**How it showed.** `test_a_host_that_wakes_after_its_peers_have_all_left_retires_its_replica` failed four times in six on one shared core: three commands timed out on etcd, and one opening was refused. Its one failure in CI was on unreleased code, where `pool drain` met etcd's passing error "revision of auth store is old".

**Cause.** Agents and placers ask etcd again at each turn, but commands asked each member once, for 3 s. The rig did not resend an opening.

**Fix.** Every command that gives an order, upgrades or changes the folder of a running pool asks for 20 s, whatever the error. The rig resends an opening after an answer that allows it.

**Cost.** Such a command takes 20 s to say that etcd is down.
