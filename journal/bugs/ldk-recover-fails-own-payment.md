# After `recover` from an old backup, an LDK node can report its own payment as failed though it was paid

- State: open
- Harm: wrong answer
- Found by: the documents' own limits
- Test: `recovery_does_not_fail_an_own_payment_that_was_paid` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The backup held a pending payment, which the payee then claimed. After the recovery LDK gave `PaymentFailed`. A node that retries pays twice.

**Cause.** LDK takes a commitment that it does not know for one without HTLCs. An own payment fails with no call to the signer or the store.

**Tried.** Nothing yet. LDK takes a preimage only from the peer's message on a connected channel, or from a transaction of a commitment that its monitor knows. The likely fix is a call with which the node asks the guard about each `PaymentFailed`.
