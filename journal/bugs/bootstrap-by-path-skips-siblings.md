# A new cell can be bootstrapped before the others know of it

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_a_new_cell_takes_nodes_only_once_every_replica_lists_it` in `testing/faults/tests/test_pool_commands.py`

**How it showed.** `bootstrap --dir pool/cells/cell1/operator` founded a cell that no replica of the other listed as a sibling, and `node add` put a node there. In a mass close the other would have bid against it.

**Cause.** The command took a cluster for a cell only if `--cell` was given.

**Fix.** It also recognises a bundle that lies in a pool's.
