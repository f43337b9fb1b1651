# If most Bitcoin nodes are 4 blocks behind and catch up just after a short-lived HTLC has come, its channel is closed

- State: limit
- Harm: stops
- Found by: an independent tester of the fixes for the grace
- Test: `a_catch_up_ends_the_grace_only_of_an_htlc_that_is_due_and_if_most_nodes_lagged_four_blocks` in `crates/claims/tests/chain/expiries.rs`

**How it showed.** A zone was down, and two of the three other nodes were 5 blocks behind. A payment came with 17 blocks to live, they caught up half a second later, and the settlement 3 s after that found the channel closing.

**Cause.** A lead that only a minority of nodes has counts for [at most 2 blocks](lagging-node-uses-up-grace.md).

**Tried.** Believing one node's whole lead would let one wrong node suspend the grace's 2 blocks on every replica. Only those blocks end the grace of twins, so an HTLC that we are owed could then wait until 5 blocks before its expiry. That risks money to save a close.

**Bound.** A lag of 3 blocks closes nothing, and nor does any lag beside an HTLC that is not due.
