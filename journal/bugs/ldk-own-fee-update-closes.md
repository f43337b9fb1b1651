# An LDK node's own `update_fee` over the cluster's fee limit closes the channel

- State: fixed
- Harm: stops
- Found by: the documents' own limits
- Test: `a_fee_update_of_the_nodes_own_forces_no_close` in `crates/ldk/tests/node/fees.rs`

**How it showed.** The node's estimate rose to 1,000 sat/vB, and the cluster refused the commitment.

**Cause.** LDK takes the rate from the node's `FeeEstimator`, which the guard does not see, and cannot take the update back.

**Tried.** Every place where LDK decides on its own `update_fee` was read. It checks only its balance, and its dust limit against the part of the rate that is over its own highest estimate, which is none. It writes the commitment to the monitor before the signer or the handler sees it, and does not roll it back at a reconnect. So only the node's `FeeEstimator` can prevent it, by keeping `AnchorChannelFee` at or under 125,000, and the guard is never given that. The cluster could accept the fee, but the limit is what keeps a node from burning its channels.

**Fix.** The manager gets its estimator from `Guard::fee_estimator`, which caps `AnchorChannelFee` at 25 sat/vB.
