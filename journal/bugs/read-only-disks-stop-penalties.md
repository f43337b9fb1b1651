# Three disks that had turned read-only stopped all penalties

- State: fixed
- Harm: late penalty
- Found by: a tester of public reports of faults
- Test: `test_three_read_only_stores_punish_and_serve_again_after_the_repair` in `testing/faults/tests/test_witness_guard.py`

**How it showed.** Three stores' file systems met an error and turned read-only. Their replicas exited at every start, and no penalty went out in 10 blocks, though every byte could be read.

**Cause.** A start flushes the store's folders, and the engine deletes a table's leftovers as it opens. Either failure ended the start.

**Fix.** A store that is found read-only is opened without a write, and counts as hung for the whole run, so it gives no vote and still punishes. The engine opens a folder of links in memory, where it can delete what it likes. Once the disk takes writes, the replica ends, and its next start flushes as usual.
