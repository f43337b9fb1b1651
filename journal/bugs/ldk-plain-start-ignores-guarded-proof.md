# A plain start of an LDK node ignored the cluster's proof that a guarded channel is lost, and could fail a paid payment

- State: fixed
- Harm: wrong answer
- Found by: the developer of [the same fix for a recovery](ldk-recovery-forgets-the-proof.md), by reading
- Test: `a_plain_start_doubts_the_payments_of_a_loss_that_was_proven_before` in `crates/ldk/tests/node/kept_proofs.rs`

**How it showed.** The peer proved the loss once and never greeted again. After `accept-loss`, a start with `connect` doubted no payment.

**Cause.** Only a recovery looked at the proofs in the cluster's records.

**Fix.** Every start writes the channel's [record of the loss](ldk-second-adopted-proof-is-lost.md). A plain one still runs, so that the other peers can show their proofs.
