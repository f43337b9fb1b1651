# In a pool, `recover` skipped every added node and reported all swept

- State: fixed
- Harm: wrong answer
- Found by: a tester of the operator's tools
- Test: `test_recover_knows_the_nodes_of_a_pools_folder` in `testing/faults/tests/test_operator_nodes.py`

**How it showed.** An added node's 4,000,000 sat stayed unswept, though the pool's folder named it.

**Cause.** It looked for `authority` beside the operator's bundle, which a pool keeps elsewhere.

**Fix.** It looks in the cell's folder, and beside `--replica`. It says so if it finds none.
