# An LDK recovery on a restored cluster can refund an HTLC that it has since forwarded, if another channel was offering the same hash at the backup

- State: open
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_waiting_forward_is_not_refunded_though_another_htlc_has_its_hash` in `crates/ldk/tests/node/recovery_bugs.rs`

**How it showed.** An HTLC of 2,000,000 sat was waiting in the backup, while a small one with the same hash was offered to a third peer. The next peer proved its channel lost, and the third greeted in step. The payer was then refunded, and the next peer claimed on chain.

**Cause.** `resume_losses` does not count an HTLC as waiting if its hash is offered on any channel. Only the doubt of that channel then holds the hash, and it ends when its peer greets in step. This is no regression, but a hole that the fix of `ldk-recovery-refunds-half-committed-forward` (3227c24) leaves.

**Tried.** No fix was tried.
