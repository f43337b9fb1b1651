# While no replica had a Bitcoin node, one payment of the node's own stopped its channel, and a paid forward was refunded on chain

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `with_no_height_only_a_forward_waits` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** An LDK router restarted meanwhile, and paid 1,000 sat to a peer. The fulfil of that peer's 900,000 sat then waited behind it until the HTLC expired. No release had this bug.

**Cause.** With no height, [every new offer's signatures were withheld](waiting-forward-outlives-its-refund.md). A node cannot take a commitment back, so all that followed on the channel waited.

**Fix.** With no height the writer asks a majority whether any channel has received the offer's hash, and withholds only then.

**Cost.** Such a payment takes two more rounds. A forward that is under way at the start or the outage still holds its channel until there is a height, since its payer may have been refunded. One whose incoming channel the cluster does not hold counts as the node's own, so [LDK's handler holds it](ldk-adopted-payer-is-refunded.md).
