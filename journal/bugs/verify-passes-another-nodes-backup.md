# `backup verify` passed a folder that lacked a node's backup

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_folder_of_backups_needs_every_node_and_an_empty_file_stops_no_recovery` in `testing/faults/tests/test_operator_nodes.py`

**How it showed.** With one of two files, it said that the folder had every channel of the cluster.

**Cause.** The file chose which node it was compared with.

**Fix.** A folder needs a file for each node that has channels, by the word of a majority, and every file is checked. For one file, or with `--node`, it speaks only of that node.
