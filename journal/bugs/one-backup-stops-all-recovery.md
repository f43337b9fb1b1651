# One foreign line or one file of a mistaken birth stopped `recover` for every node

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_foreign_line_in_one_backup_stops_no_recovery` in `testing/faults/tests/test_nodes.py`

**How it showed.** It exited with 1 and swept nothing, beside whole copies of each node's backup.

**Cause.** It judged a file by its first channel, and failed on any two births.

**Fix.** Each line is checked against the seed, and foreign ones are skipped with a warning. The stores' birth, or else the bundle's, picks among the backups. One of another birth that lists channels counts as unread, so the fee wallet stays.
