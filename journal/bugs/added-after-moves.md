# A node that was added after the replicas had moved could not reach them

- State: fixed
- Harm: stops
- Found by: testers of pools and of many nodes
- Test: `test_a_node_that_is_added_after_all_five_have_moved_reaches_them` in `testing/faults/tests/test_moved_addresses.py`

**How it showed.** The new gateway dialled only the five first addresses.

**Cause.** `node add` copied the operator's cluster file, which no move edits.

**Fix.** It copies the roster too.
