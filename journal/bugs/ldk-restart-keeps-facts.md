# An LDK node that restarted during a blackout kept its preimages and revocations from the replicas

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `none_is_reported_while_the_cluster_is_away` in `crates/ldk/tests/node/claims.rs`

**How it showed.** The node had claimed 1,000,000 sat. Three doubted replicas were up, the node could not start, and the payer took the HTLC back on chain.

**Cause.** The guard sent the facts in the node's own store only once it was the writer, which takes three trusted replicas.

**Fix.** A takeover that has lasted a second sends them meanwhile, through `Connecting`.

That code went with [the node's own store](../ldk-one-store.md). A node now reports no claim that the cluster lacks.
