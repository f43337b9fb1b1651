# When our closes overflow small mempools, they outbid each other and burn the fee wallet

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_closes_that_overflow_small_mempools_do_not_outbid_each_other` in `faults/tests/test_chain_fees.py`

**How it showed.** 300 closes met mempools of 50,000 vB, while blocks asked a steady 20 sat/vB. They paid 92 of the wallet's 100 million sat, and 118 were late.

**Cause.** Our own closes lift the floor to our bid. The floor becomes the estimate, and the premium goes on top, with no block to check it (`claims/src/resolver/market.rs`).

**Tried.** Nothing yet. An estimate that only equals the floor should rise only with a block.
