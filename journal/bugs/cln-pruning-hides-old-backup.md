# An old Core Lightning backup passes for level once its changed channel is pruned

- State: fixed
- Harm: wrong answer
- Found by: a tester of Core Lightning
- Test: `our_pruned_close_shows_a_backup_to_be_old` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** 144 blocks after a cooperative close, the backup started, and showed a settled payment as failed.

**Cause.** A channel whose record had no state passed every check.

**Fix.** A database that has the channel open is old if the tombstone tells of a cooperative close, or of a later commitment of ours. [The peer's close](cln-peers-pruned-close-hides-old-backup.md) was mended later.
