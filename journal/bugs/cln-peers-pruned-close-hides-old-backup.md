# An old Core Lightning backup passes for level once the peer's close of its changed channel is pruned

- State: fixed
- Harm: wrong answer
- Found by: a tester of Core Lightning
- Test: `a_peers_pruned_close_shows_a_backup_to_be_old` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** Under the scripted node, as the rest of [a mended bug](cln-pruning-hides-old-backup.md). A payment that was settled since the backup then reads as failed.

**Cause.** The tombstone has only the number of the peer's commitment, and the database shows only ours.

**Fix.** The node's own static backup has the peer's secrets, and so the number of the peer's commitment. A database is old if the close is a later one than it can have signed.

**Cost.** A commitment that only changes the fee rate does not show. So the newest database is called old if the node died while one was unrevoked, with a payment pending, and stayed away until the peer's close with it was pruned.

**What remains.** A cheat with a commitment that the backup knows to be revoked shows nothing. The log then names each pending payment.
