# An LDK node's own `update_fee` over the cluster's fee limit closes the channel

- State: open
- Harm: stops
- Found by: the documents' own limits
- Test: `a_fee_update_of_the_nodes_own_forces_no_close` in `crates/ldk/tests/node/limits.rs`

**How it showed.** The node's estimate rose to 1,000 sat/vB, and the cluster refused the commitment.

**Cause.** LDK takes the rate from the node's `FeeEstimator`, which the guard does not see, and cannot take the update back.

**Tried.** Nothing yet. The likely fix is an estimator that caps `AnchorChannelFee` at the limit. A node can do that itself.
