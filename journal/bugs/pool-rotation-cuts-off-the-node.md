# In a pool, doing what `certificates rotate` printed cut the node off

- State: fixed
- Harm: minor
- Found by: a tester who followed the operator's manual
- Test: `test_a_rotation_in_a_copy_reaches_the_hosts_and_the_operator` in `testing/faults/tests/test_pool_folder.py`

**How it showed.** After step 2 the node reached no replica.

**Cause.** The hosts' bundles changed only at the next `pool renew`, which the command did not mention.

**Fix.** With `--cell` it writes them itself, and names the bundles to copy.
