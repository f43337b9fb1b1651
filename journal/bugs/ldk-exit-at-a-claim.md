# An LDK node on its own store that ends just after `PaymentClaimed`, with the payer away, loses the payment unless it starts again in time

- State: open
- Harm: money
- Found by: a developer, by reading
- Test: `one_that_is_reported_just_before_a_kill_is_collected` in `crates/ldk/tests/node/claims.rs`

**How it showed.** LDK reported the claim, and the node was killed before its request had reached the replicas. The cluster got the preimage only at the next start. Release 0.5.0 has the same gap of one trip, or of a whole outage. [Asking LDK first](ldk-claim-then-stop-is-lost.md) adds a few milliseconds.

**Cause.** LDK reports a claim once the node's own persister has saved the monitor. Between `claim_funds` and that event it calls nothing of the guard's, so nothing can hold the event back.

**Tried.** Only on paper. `save_preimage` could wait for the replicas, but that [collects a claim that LDK then refuses](ldk-late-claim-is-collected.md). Wrapping the persister or the event handler would work, and changes every node's code. The cluster's store does that, and has no such gap.
