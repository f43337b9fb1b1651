# A peer's force closes counted as the LDK node's orders, and so emptied the fee wallet for balances of 1,000 sat

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `only_a_close_that_the_node_orders_is_paid_for_at_any_price` in `crates/ldk/tests/node/unordered_closes.rs`

**How it showed.** A peer force-closed 24 channels with a low fee, at 50 sat/vB. The wallet paid 485,000 sat to close 22 of them, which held 22,000 sat of ours. A forward of 2,000,000 sat then went unclaimed.

**Cause.** LDK answers an `error` by asking to sign our commitment, and the guard made an order of every such call. An ordered close may always pay for its commitment.

**Fix.** A close that LDK begins while it handles a peer's message, or for the guard's own refusal, is sealed as one that nobody asked for. The request marks that in its number of blocks, in a way that gives the same seal on release 0.3.0.

**Left.** These [still count as orders](ldk-peers-closes-still-count-as-orders.md): a close that LDK begins at a timer tick or a block, one that it first asks for again after a crash, and one that is sealed while no replica knows the height.
