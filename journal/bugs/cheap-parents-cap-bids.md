# Other people's cheap parents hide a jump in fees, and a penalty is late

- State: open
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `test_cheap_parents_do_not_set_a_blocks_rate` in `faults/tests/test_chain_penalties.py`

**How it showed.** An eighth of each block was parents at 1 sat/vB with dear children, while nothing got in under 40. The penalty took 6 blocks.

**Cause.** The block's 10th percentile is of single transactions, and is taken for what it asked. The climb stops at four times that (`claims/src/resolver/market.rs`, `bidding.rs`).

**Tried.** A block that left out a bid of ours was taken to have asked the first quartile that reached it. That passed this test, but let [a peer's pin](pin-passes-for-fee-rise.md) set the rate, which is worse, so it is undone. A claim that is passed over should be both divided and raised, with no effect on the rate of others.
