# After a start with no majority, Core Lightning cannot refund a payment to itself on an unguarded channel

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_payment_to_the_node_is_refunded_without_a_majority` in `crates/cln/tests/scripted/refunds.rs`

**How it showed.** The node declined 10,000 sat. The refund was held until the payer closed the channel.

**Cause.** Every HTLC from before the connection was doubted until the cluster had answered, since an old database may lack its forward.

**Fix.** One whose onion ends at the node, by the hook `htlc_accepted`, is not doubted, unless the journal has an offer with its hash. Any other refund still waits.

**Cost.** One call to the plugin for each incoming HTLC.
