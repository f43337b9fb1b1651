# A preimage in the mempool never reaches LDK, so the cluster closes the payer's healthy channel

- State: open
- Harm: stops
- Found by: a tester of the LDK router
- Test: `a_preimage_in_the_mempool_settles_upstream` in `crates/ldk/tests/node/outcomes.rs`

**How it showed.** While a payee's claim of 3,000 sat waited for a block, the payer's channel was closed for 16,832 sat in fees. By reading, an adopted incoming channel never gets the preimage.

**Cause.** The saved preimage sets the incoming HTLC's deadline, and LDK learns one only from a peer or a block.

**Tried.** LDK takes it only as a monitor's event, from the `Watch` that the node gives its manager. The guard would have to wrap that, which changes every node's code. Setting no deadline for an HTLC that is not worth its close is left to try.

By reading, `scan_chain` could show the monitors a made-up claim with no change to any node. But it could not take that back, since LDK then also forgets what else that block had.
