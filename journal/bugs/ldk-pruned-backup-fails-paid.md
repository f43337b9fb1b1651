# A backup that had missed a prune reported a paid payment as failed

- State: fixed
- Harm: wrong answer
- Found by: a tester of the LDK router
- Test: `a_backup_fails_no_payment_that_was_waiting_on_a_pruned_channel` in `crates/ldk/tests/node/outcomes.rs`

**How it showed.** The payee had claimed 500,000 sat, and `may_have_been_paid` was false.

**Cause.** LDK still lists the pruned channel at the first `process`, so its HTLCs counted as waiting on another.

**Fix.** A payment counts as waiting only if it is on a channel that the cluster still has, or an adopted one, and on no other.
