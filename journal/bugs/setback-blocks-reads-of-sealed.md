# While the cluster was behind, a channel that was sealed and not frozen could not be read

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `test_the_gateway_gives_no_list_once_the_backups_are_proven_to_lack_a_channel` in `testing/faults/tests/test_behind_forks.py`

**How it showed.** 190 of 300 channels from backups taken amid a mass close ended each read as `NoMajority`. No release had this bug.

**Cause.** A node's read waits for a freeze that has begun, and no freeze ends during a setback.

**Fix.** A replica tells the writer that the cluster is behind, and the read then shows what a majority holds.

**Since 0.5.0.** A cluster that is behind refuses every read at once, and names the cause. See [salvage](../salvage.md).
