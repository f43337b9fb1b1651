# An LDK node on an old backup could forward a payment again, once the channel that paid it is pruned

- State: fixed
- Harm: money
- Found by: reading the code
- Test: `a_backup_from_before_a_forward_does_not_repeat_it_after_the_prune` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** Only in a test. The backup held an incoming HTLC that was yet to be forwarded. The payer stayed away while the payee was paid, and that channel was closed and pruned. The recovered node sent the payment again, over a second channel to the payee.

**Cause.** For a pruned channel the guard forbade only [refunds](ldk-backup-mid-forward-refunds-paid.md).

**Fix.** A start that finds such a channel also signs no new HTLC with the hash of an incoming one whose preimage the cluster holds. News of the prune lifted that, so the test failed now and then. It no longer does: `a_prune_lets_no_paid_forward_be_sent_again` in `crates/ldk/src/contested.rs`.

**Cost.** A node with its own store that was off during a prune, and starts with such an HTLC, closes any channel over which it forwards that hash until its next start.
