# Core Lightning sent a forward onto an unguarded channel again after its payer had been refunded

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `a_forward_that_went_out_once_is_not_repeated_when_it_is_stale` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** A forward from a guarded channel was let out, and the peer never got it. The payer took its HTLC back on chain. The node, whose Bitcoin node lagged, sent the offer again after a reconnect.

**Cause.** A repeat skipped the check of its age, since that needed a majority and a repeat may come in an outage.

**Fix.** Each commitment with such an offer is checked. [The check needs no majority](../heights.md): the node's own tip and its age will do.
