# After a start with no majority, Core Lightning cannot refund a payment to itself on an unguarded channel

- State: open
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_payment_to_the_node_is_refunded_without_a_majority` in `crates/cln/tests/scripted/refunds.rs`

**How it showed.** The node declined 10,000 sat. The refund was held until the payer closed the channel.

**Cause.** Every HTLC from before the connection was doubted until the cluster had answered, since an old database may lack its forward.
