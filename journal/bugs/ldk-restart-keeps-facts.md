# An LDK node that restarted during a blackout kept its preimages and revocations from the replicas

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `a_node_that_cannot_start_still_saves_its_preimages` in `crates/ldk/tests/node/preimages.rs`

**How it showed.** The node had claimed 1,000,000 sat. Three doubted replicas were up, the node could not start, and the payer took the HTLC back on chain.

**Cause.** The guard sent the facts in the node's own store only once it was the writer, which takes three trusted replicas.

**Fix.** A takeover that has lasted a second sends them meanwhile, through `Connecting`.
