# A Bitcoin node that catches up uses up the grace of an HTLC that has just come, which closes the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of suspected losses, by reading
- Test: `blocks_that_a_lagging_node_catches_up_on_use_up_no_grace` in `crates/claims/tests/chain/expiries.rs`

**How it showed.** One replica's node was 2 blocks behind when a payment came with 15 blocks to live. It caught up half a second later, and that replica closed the channel.

**Cause.** The grace's 2 blocks were counted from the height of the replica's own node.

**Fix.** They count from the height that most other replicas have reached, or that one has if it is at most 2 blocks ahead (`claims/src/tracker/agreement.rs`).
An independent tester showed that the first version missed a replica that had restarted, and one that heard only two others.

**Cost.** One wrong node can add 2 blocks to the grace of twins, for which only blocks count.
