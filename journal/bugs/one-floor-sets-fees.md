# One Bitcoin node's high mempool floor sets the fee of every claim

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_one_nodes_high_floor_raises_no_bid` in `testing/faults/tests/test_chain_fees.py`, and `one_nodes_high_floor_raises_no_bid` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** A past burst left one floor at 400 sat/vB. Blocks asked 2, and claims paid up to 341.

**Cause.** That replica never sees the others' transaction, so it sends its own at its floor, which replaces the sound one everywhere (`claims/src/plan/bidding.rs`).

**Fix.** A floor of over twice the median estimate and the last block's rate raises no bid, and after a second that replica leaves its turns and coins to the others. Estimates include their node's floor, so a floor that most nodes share is followed.
