# Wild estimates set the fee when few other nodes have one

- State: open
- Harm: money
- Found by: an independent tester of suspected losses
- Test: `test_two_wild_estimates_among_three_set_no_fee` in `faults/tests/test_chain_fees.py`

**How it showed.** Two nodes said 1,500 sat/vB while two replicas were down. Blocks asked 2, and a penalty paid 2,050.

**Cause.** The median is over whoever has an estimate, however few, and a block can only raise it (`claims/src/resolver/market.rs`).

**Tried.** Nothing yet. Recent blocks should bound an estimate that fewer than three nodes share.
