# An old Core Lightning backup passes for level once its changed channel is pruned

- State: open
- Harm: wrong answer
- Found by: a tester of Core Lightning
- Test: `our_pruned_close_shows_a_backup_to_be_old` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** 144 blocks after a cooperative close, the backup started, and showed a settled payment as failed.

**Cause.** A channel whose record had no state passed every check.
