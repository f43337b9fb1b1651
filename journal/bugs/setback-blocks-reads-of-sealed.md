# While the cluster was behind, a channel that was sealed and not frozen could not be read

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_channel_whose_freeze_a_setback_has_stopped_can_be_read` in `crates/quorum/tests/protocol/writers/tails.rs`

**How it showed.** 190 of 300 channels from backups taken amid a mass close ended each read as `NoMajority`. No release had this bug.

**Cause.** A node's read waits for a freeze that has begun, and no freeze ends during a setback.

**Fix.** A replica tells the writer that the cluster is behind, and the read then shows what a majority holds.
