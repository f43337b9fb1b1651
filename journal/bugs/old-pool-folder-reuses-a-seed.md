# An old copy of a pool's folder gives a new cell the seed of one that runs

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_a_backup_from_before_the_bootstrap_makes_no_second_cell_of_one_seed` in `testing/faults/tests/test_pool_commands.py`

**How it showed.** The folder was backed up after `pool init`, and the pool later got a second cell. With that backup, and etcd out of reach, `pool cell add` made the second cell again, with the same name, seed and fee wallet and another authority. It then asked for its bundles to be copied over the running cell's.

**Cause.** A folder that knows no birth took the pool never to have run, and so skipped the check for an old copy.

**Fix.** A cell is added or adopted only with the running pool's status. The other offline commands say when they have none.
