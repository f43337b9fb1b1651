# A durable witness that its store has left behind vouches for the backup of that moment

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `a_store_that_cannot_reach_its_old_witness_is_not_trusted_with_a_new_one` in `crates/store/tests/store/durable_witness.rs`

**How it showed.** Each replica in turn was stopped, backed up, and started without its witness's disk, or with another folder. After updates and a blackout, the old folders and the backups came back. Five whole stores closed at a revoked state.

**Cause.** A store that its witness in memory proved simply took a new durable witness. The new id protects only against later backups.

**Fix.** It first voids the old file. If it cannot reach that, it is unwitnessed and must rejoin, by which its peers learn to expose the backup.
