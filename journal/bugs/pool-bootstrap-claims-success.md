# `pool bootstrap --dir pool` said that every cell was bootstrapped, and founded none

- State: fixed
- Harm: wrong answer
- Found by: setting up a pool for separate machines
- Test: `test_a_new_cell_takes_nodes_only_once_every_replica_lists_it` in `testing/faults/tests/test_pool_commands.py`

**How it showed.** With the pool's folder in place of the operator's bundle within it, the command succeeded at once, though no replica ran.

**Cause.** That folder has a `pool.toml` too, but no cell's birth where the bundle has it. A missing file counts as a cell from before births.

**Fix.** Every online command of a pool finds the operator's bundle in that folder, as a cluster's commands do.
