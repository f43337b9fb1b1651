# While no replica had a Bitcoin node, one payment of the node's own stopped its channel, and a paid forward was refunded on chain

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `with_no_height_a_payment_of_the_nodes_own_goes_on` in `crates/claims/tests/chain/heights.rs`

**How it showed.** An LDK router restarted meanwhile, and paid 1,000 sat to a peer. The fulfil of that peer's 900,000 sat then waited behind it until the HTLC expired. No release had this bug.

**Cause.** With no height, [every new offer's signatures were withheld](waiting-forward-outlives-its-refund.md). A node cannot take a commitment back, so all that followed on the channel waited.

**Fix.** [A height grows old, and is never unknown](../heights.md), so the payment is seen to be in time.

**The first fix** asked a majority whether any channel had received the offer's hash, and withheld only then. That [took a pruned payer's forward for the node's own](pruned-payer-makes-a-forward-own.md), and [still held forwards](forward-holds-its-channel-with-no-height.md).
