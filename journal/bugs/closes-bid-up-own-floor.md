# When our closes overflow small mempools, they outbid each other and burn the fee wallet

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_closes_that_overflow_small_mempools_do_not_outbid_each_other` in `testing/faults/tests/test_chain_fees.py`, and `closes_that_overflow_small_mempools_do_not_outbid_each_other` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** 300 closes met mempools of 50,000 vB, while blocks asked a steady 20 sat/vB. They paid 92 of the wallet's 100 million sat, and 118 were late.

**Cause.** Our own closes lift the floor to our bid. The floor becomes the estimate, and the premium goes on top, with no block to check it (`claims/src/plan/market.rs`).

**Fix.** While 25,000 vB or more of our bids could explain a rise in a node's floor, and its estimate only repeats that floor, the replica keeps the node's earlier figures until the next block.

**Cost.** Closes that do not fit wait for that block. A floor outlasts a block, so bids still rise by one premium for each block in which the mempools overflow.
