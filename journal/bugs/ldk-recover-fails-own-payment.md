# After `recover` from an old backup, an LDK node can report its own payment as failed though it was paid

- State: fixed
- Harm: wrong answer
- Found by: the documents' own limits
- Test: `every_payment_that_was_pending_may_have_been_paid` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** The backup held a pending payment, which the payee then claimed. After the recovery LDK gave `PaymentFailed`. A node that retries pays twice.

**Cause.** LDK takes a commitment that it does not know for one without HTLCs. An own payment fails with no call to the signer or the store.

**Fix.** The guard notes each payment that may have gone over a lost channel, stops LDK from retrying it, and names it in an alarm (`ldk/src/losses/doubts.rs`). The node asks `may_have_been_paid` about each `PaymentFailed`.

**Cost.** That is a new step for the node. LDK still gives the event, and nothing outside it can prevent that: it takes a preimage only from a connected peer or a commitment that its monitor knows, and the cluster keeps none of a payment that was settled off chain. So the true answer is that the outcome is unknown.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
