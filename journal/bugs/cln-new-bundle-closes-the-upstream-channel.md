# Under a new bundle, Core Lightning never refunded a failed forward, so its payer closed

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `so_it_does_while_a_forward_can_be_refunded` in `crates/cln/tests/scripted/spent.rs`

**How it showed.** A forward from an unguarded channel was pending on a guarded one, whose close confirmed. The operator moved to a new bundle. The node held the refund until the payer closed its healthy channel.

**Cause.** Since [an earlier fix](cln-lost-cluster-binds-the-node.md) only received HTLCs bound the bundle. But only the old cluster can tell that an offered one has failed.

**Fix.** A spent channel also binds its bundle while the node has an unexpired incoming HTLC with a hash that it offered. That counts only until the node has moved, or a payer could stop a start with an old hash.

**Left.** If the old cluster is gone for good, the refund is held under either bundle, and the move waits for that expiry.
