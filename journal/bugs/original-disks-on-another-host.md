# A pool could not use the disks of a replica that had never moved on another host

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `test_the_disks_of_a_replica_that_never_moved_serve_on_another_host` in `testing/faults/tests/test_pool_disks.py`

**How it showed.** `pool place --old-store 0` said that the host ran a replica of the cell.

**Cause.** Generation 0 cannot start at another address, so it was never told to retire.

**Fix.** An agent retires generation 0 on any host but the one where it began.
