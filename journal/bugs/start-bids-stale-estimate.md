# Replicas that have just started bid a stale estimate, so an urgent close is late

- State: open
- Harm: stops
- Found by: an independent tester of clients' records under load
- Test: `test_replicas_that_start_bid_what_the_last_blocks_asked` in `faults/tests/test_chain_fees.py`

**How it showed.** Two blocks had shown a jump to 120 sat/vB. After a blackout, closes that were ordered for one block took two.

**Cause.** A block's rates are read only with the block, and a start reads none (`claims/src/tracker/follow.rs`).

**Tried.** A replica asked what its new tip paid, read or not. That passed these tests, but [took our own bids for the market](unread-own-block-sets-rate.md), which is worse, so it is undone. A start has to find our share of that block first.
