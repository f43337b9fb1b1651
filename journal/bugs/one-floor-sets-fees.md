# One Bitcoin node's high mempool floor sets the fee of every claim

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_one_nodes_high_floor_raises_no_bid` in `faults/tests/test_chain_fees.py`

**How it showed.** A past burst left one floor at 400 sat/vB. Blocks asked 2, and claims paid up to 341.

**Cause.** That replica never sees the others' transaction, so it sends its own at its floor, which replaces the sound one everywhere (`claims/src/resolver/bidding.rs`).

**Tried.** Nothing yet. A replica whose floor is over its bid should leave the claim to the others.
