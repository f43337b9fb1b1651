# With no height, Core Lightning sent a forward from an unguarded channel after its payer's refund

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `offers_go_by_the_age_of_the_nodes_tip_beside_a_cluster_without_the_chain` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** A router was cut off between a forward's grant and its commitment, and the payer was refunded on chain. It came back with a lagging Bitcoin node while the replicas' were loading, and the payee collected 900,000 sat.

**Cause.** With no height, the writer [takes an offer for the node's own](own-payment-waits-for-a-height.md) if no guarded channel has received its hash.

**Fix.** The connector holds a guarded channel's commitment while one of its new offers may be stale, as it did for a forward onto an unguarded channel. Only an offer that has no incoming HTLC, and that `listsendpays` shows as pending, is excused. Both come from the database, so a restart changes nothing.

**Cost.** Each offer on a guarded channel asks the writer's thread once, and no replica. What follows a held commitment on its channel waits too.

**Not covered.** A forward between two unguarded channels goes as on a stock node. One onto an unguarded channel that was let out once [is sent again unchecked](cln-resent-forward-mutes-unguarded.md).

The guess at an own payment has since given way to [the age of the last height](../heights.md).
