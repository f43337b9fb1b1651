# An LDK node could forward intercepted HTLCs while forwards were declined

- State: fixed
- Harm: money
- Found by: reading the code
- Test: `no_htlc_is_intercepted_while_forwards_are_declined` in `crates/ldk/tests/node/declines.rs`

**How it showed.** With no replica seeing the chain, the node still got `HTLCIntercepted` for a new payment.

**Cause.** The guard declines by raising each `cltv_expiry_delta`, which LDK does not check for an HTLC that the node forwards by hand.

**Fix.** `accept_intercept_htlcs` is off while forwards are declined. An HTLC that was intercepted before can still go on, like one in a holding cell, and counts against the fee wallet meanwhile.
