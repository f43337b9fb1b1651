# An old Core Lightning database under a newer journal could publish an unguarded channel's revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `a_commitment_that_the_journal_shows_revoked_is_not_signed` and `another_old_database_after_a_recovery_is_doubted_too` in `crates/cln/tests/scripted/revoked.rs`

**How it showed.** Under the scripted node, a database that was old only in an unguarded channel started with no `recover`. The signer signed its revoked commitment. After a recovery, a second old database was also given the preimage that leads to such a close.

**Cause.** The journal knew nothing of an unguarded channel's commitments, and held preimages back only for the HTLCs of the database that was recovered.

**Fix.** The journal records each revocation on an unguarded channel before its secret leaves, and the signer signs no commitment up to that number, whatever has asked for the close. After a recovery the journal may be old too. So until such a channel has revoked again, the hold covers its HTLCs in whichever database starts.

**Cost.** One more flush for each commitment of an unguarded channel.

**What remains.** If the journal is restored with the database and no guarded channel has changed, nothing shows either to be old, as on a stock node.
