# Failing over to a Bitcoin node that is one block behind empties the fee wallet until a new scan

- State: fixed
- Harm: stops
- Found by: a review
- Test: `failing_over_to_a_node_that_lacks_the_last_blocks_keeps_the_fee_wallet` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** Each replica's RPC address failed over to a node that got the newest block 2 s later. Forwards were refused, and no close was paid for, until a scan had ended. That takes minutes on the real chain.

**Cause.** The fork was looked for by the node's headers, from our tip down. A node that had not heard of that tip was taken to share only the first block.

**Fix.** The replica then asks about its own last 100 blocks, newest first, and undoes only those that the node lacks.
