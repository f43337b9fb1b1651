# Replicas that have just started bid a stale estimate, so an urgent close is late

- State: fixed
- Harm: stops
- Found by: an independent tester of clients' records under load
- Test: `test_replicas_that_start_bid_what_the_last_blocks_asked` in `testing/faults/tests/test_chain_fees.py`, and `replicas_that_start_go_by_the_block_that_came_meanwhile` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** Two blocks had shown a jump to 120 sat/vB. After a blackout, closes that were ordered for one block took two.

**Cause.** A block's rates are read only with the block, and a start reads none (`claims/src/tracker/follow.rs`).

**Fix.** After a start or a long gap, a replica reads the last three blocks with their rates, beside its other work (`claims/src/tracker/past_rates.rs`). It counts as ours whatever spends a funding output, takes a revoked output or pays one of our addresses. A block that the node will not give still sets no rate: a first fix lacked that share, and [took our own bids for the market](unread-own-block-sets-rate.md).
