# A preimage in the mempool never reached LDK, so the cluster closed the payer's healthy channel

- State: fixed
- Harm: stops
- Found by: a tester of the LDK router
- Test: `a_preimage_in_the_mempool_settles_upstream` and `so_does_one_on_the_peers_commitment` and `so_does_one_that_came_in_over_an_adopted_channel` in `crates/ldk/tests/node/outcomes.rs`

**How it showed.** While a payee's claim of 3,000 sat waited for a block, the payer's channel was closed for 16,832 sat in fees. By reading, an adopted incoming channel never gets the preimage.

**Cause.** The saved preimage sets the incoming HTLC's deadline, and LDK learns one only from a peer or a block.

**Tried.** LDK takes it only as a monitor's event, from the `Watch` that the node gives its manager. The guard would have to wrap that, which changes every node's code.

By reading, `scan_chain` could show the monitors a made-up claim with no change to any node. But it could not take that back, since LDK then also forgets what else that block had.

**Fix.** `guard.watch` is that wrapper. It shows the claim to a copy of the monitor, and hands the manager the copy's event (`ldk/src/payments/peers_claims.rs`). The claim's outpoint comes from the cluster's record, since LDK asserts that a witness fits its output. The real monitor's event is then dropped, or LDK would report the forward twice.

**Cost.** Every node wraps its `Watch`. A claim on a revoked commitment, or on an adopted channel's close, still reaches LDK only in a block.
