# An HTLC that a Core Lightning plugin settles while its payer is away can expire unclaimed

- State: fixed
- Harm: money
- Found by: a tester of Core Lightning
- Test: `a_close_for_a_preimage_that_only_the_node_has_is_paid_for` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** At 20 sat/vB our close stayed unconfirmed until the expiry, and the payer took 500,000 sat back.

**Cause.** The node shows such a preimage only to `onchaind`, after the close has confirmed. Until then the unordered close seemed to be worth nothing.

**Fix.** A close that the node makes for the deadline of a fulfilled HTLC counts as ordered, if that HTLC is over 20,000 sat and the cluster lacks its preimage. A payer cannot bring that about by a forward or an invoice, whose preimages the cluster has.

**What remains.** In a close for another cause, nothing tells a settled HTLC from a failed one, so a plugin should still call `quorumwatch-preimage`.
