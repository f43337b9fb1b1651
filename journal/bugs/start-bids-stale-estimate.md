# Replicas that have just started bid a stale estimate, so an urgent close is late

- State: fixed
- Harm: stops
- Found by: an independent tester of clients' records under load
- Test: `test_replicas_that_start_bid_what_the_last_blocks_asked` in `faults/tests/test_chain_fees.py`, and `replicas_that_start_go_by_the_block_that_came_meanwhile` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** Two blocks had shown a jump to 120 sat/vB. After a blackout, closes that were ordered for one block took two.

**Cause.** A block's rates are read only with the block, and a start reads none (`claims/src/tracker/follow.rs`).

**Fix.** A replica asks what its new tip paid, whether or not it has read that block.

**Cost.** It does not know our share of that block. If three replicas restart after a block that was full of our closes, claims with no block to spare add their premium to our own last bid, once.
