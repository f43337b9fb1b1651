# After a start with no majority, one reconnect held the refund of a new payment to Core Lightning

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `a_reconnect_in_an_outage_holds_no_new_payments_refund` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** A plugin declined a payment after its payer had reconnected, and the payer closed the unguarded channel.

**Cause.** A reconnect made every HTLC count as one from before the start, whose forward an old database may lack.

**Fix.** A reconnect keeps that an HTLC came during this run, so its refund waits only if a closing channel may owe for its hash.
