# After two days down, Core Lightning is told that a payment failed which its payee has claimed

- State: fixed
- Harm: wrong answer
- Found by: a tester of Core Lightning
- Test: `a_payment_that_was_paid_is_not_failed_after_pruning` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** The payee claimed 500,000 sat on chain. 288 blocks later the node started, and showed the payment as failed.

**Cause.** A preimage was looked for only if the channel's state had the HTLC, and a pruned channel has no state.

**Fix.** The preimages that its tombstone keeps are matched in any case.
