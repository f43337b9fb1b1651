# Wild estimates set the fee when few other nodes have one

- State: fixed
- Harm: money
- Found by: an independent tester of suspected losses
- Test: `test_two_wild_estimates_among_three_set_no_fee` in `testing/faults/tests/test_chain_fees.py`, and `a_leap_in_the_estimate_that_no_block_has_shown_takes_three_nodes` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** Two nodes said 1,500 sat/vB while two replicas were down. Blocks asked 2, and a penalty paid 2,050.

**Cause.** The median is over whoever has an estimate, however few, and a block can only raise it (`claims/src/plan/market.rs`).

**Fix.** An estimate of over 12 times the last block's rate plus 50 sat/vB takes three nodes. With fewer, bids go by 4 times the block's rate, except in a claim's last block. A first version capped every estimate of fewer than three nodes, which cost a lone good node a block at each ordinary jump.

**Cost.** A real leap of that size costs one block while fewer than three nodes have an estimate. Wild nodes can still set a rate below that size, and any rate where no node says what blocks paid.
