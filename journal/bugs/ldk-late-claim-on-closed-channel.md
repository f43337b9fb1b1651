# On a closed channel the cluster collected a payment that LDK had failed

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the clients
- Test: `on_a_closed_channel_only_one_before_ldks_deadline_is_collected` in `crates/ldk/tests/node/claims.rs`

**How it showed.** A claim came two blocks after LDK's deadline. LDK reported no payment, and the payer got `PaymentSent`.

**Cause.** The manager lists no HTLC of a closed channel, so the guard sent every such preimage.

**Fix.** It compares the expiry with LDK's height at the last `process` before the claim. A later height could drop a claim that LDK has taken.

**Cost.** None. For a claim that passes this, [the monitor decides](ldk-refused-claim-on-closed-channel.md).
