# An old Core Lightning backup passes for level once the peer's close of its changed channel is pruned

- State: open
- Harm: wrong answer
- Found by: a tester of Core Lightning
- Test: `a_peers_pruned_close_shows_a_backup_to_be_old` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** Under the scripted node, as the rest of [a mended bug](cln-pruning-hides-old-backup.md). A payment that was settled since the backup then reads as failed.

**Cause.** The tombstone has only the number of the peer's commitment, and the database shows only ours.

**Not tried.** The tombstone could keep the number of our last commitment, which changes the disk format.
