# A pool's master seed was used although every user could read it

- State: fixed
- Harm: minor
- Found by: a tester who followed the operator's manual
- Test: `test_a_folder_adds_no_cell_without_the_births_or_with_an_open_seed` in `testing/faults/tests/test_pool_folder.py`

**How it showed.** `pool cell add` derived a seed from it and said nothing.

**Cause.** It was read as plain text.

**Fix.** It and the key of etcd's authority are read as a cluster's seed is. A machine's key for etcd is not, since [a loose mode must stop nothing that runs](loose-key-stops-restart.md).
