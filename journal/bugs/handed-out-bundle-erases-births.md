# With an offline folder, the operator's next bundle erased the cells' births

- State: fixed
- Harm: minor
- Found by: a tester who followed the operator's manual
- Test: `test_a_folder_adds_no_cell_without_the_births_or_with_an_open_seed` in `testing/faults/tests/test_pool_folder.py`

**How it showed.** After `pool cell add --status` and the copy that it asked for, `pool bootstrap` always failed.

**Cause.** The offline folder never learned a birth from a bootstrap elsewhere.

**Fix.** No command changes a folder that lacks the birth of a cell that serves, and the refusal says what to copy back. Each cell's bootstrap runs to its end.
