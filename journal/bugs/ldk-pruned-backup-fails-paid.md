# A backup that had missed a prune reported a paid payment as failed

- State: fixed
- Harm: wrong answer
- Found by: a tester of the LDK router
- Test: `a_backup_fails_no_payment_that_was_waiting_on_a_pruned_channel` in `crates/ldk/tests/node/outcomes.rs`

**How it showed.** The payee had claimed 500,000 sat, and `may_have_been_paid` was false.

**Cause.** LDK still lists the pruned channel at the first `process`, so its HTLCs counted as waiting on another. Mending that alone left the find failing: LDK can fail and forget the payment as it catches up, before the guard lists any.

**Fix.** A payment counts as waiting only if it is on a channel that the cluster still has, or an adopted one, and on no other. The start also keeps the manager's bytes, and `may_have_been_paid` is true for any payment that they name.

**Cost.** A copy of the manager in the store. A payment that was pending on another channel is in doubt too, if it fails.
