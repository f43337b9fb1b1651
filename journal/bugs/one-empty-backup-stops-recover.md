# One node's empty backup stopped `recover` for every node

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_folder_of_backups_needs_every_node_and_an_empty_file_stops_no_recovery` in `testing/faults/tests/test_operator_nodes.py`

**How it showed.** It swept neither of two balances.

**Cause.** The first file's error ended the whole folder. Stores had the same mistake.

**Fix.** A backup or store that cannot be used is named, at the start and at the end, and the file's name still gives its node. It refuses to begin only if a path does not exist, or nothing can be used. After sweeping it keeps the fee wallet and fails, since that file's claims may need coins.
