# A Core Lightning router that got no blocks forwarded expired HTLCs, and lost them

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `a_node_that_gets_no_blocks_forwards_nothing_that_has_expired` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** 200 blocks behind, it was granted a forward of 900,000 sat whose incoming HTLC had expired 130 blocks before. The payer timed out and the payee claimed. The gateway granted and signed the same forward.

**Cause.** Nothing compared an HTLC's expiry with the cluster's height. [The first fix of this kind](ldk-blind-router.md) was LDK's alone.

**Fix.** The writer declines a forward that has expired at the cluster's height. One that has not leaves the incoming HTLC the node's whole delta.
