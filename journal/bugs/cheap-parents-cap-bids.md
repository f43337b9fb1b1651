# Other people's cheap parents hide a jump in fees, and a penalty is late

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `test_cheap_parents_do_not_set_a_blocks_rate` in `testing/faults/tests/test_chain_penalties.py`, and `cheap_parents_hide_no_rise_from_a_penalty` in `crates/claims/tests/chain/rates.rs`

**How it showed.** An eighth of each block was parents at 1 sat/vB with dear children, while nothing got in under 40. The penalty took 6 blocks.

**Cause.** The block's 10th percentile is of single transactions, and is taken for what it asked. The climb stops at four times that (`claims/src/plan/market.rs`, `bidding.rs`).

**Fix.** Each replica weighs the transactions that have a child in the same block, and takes the first percentile that they cannot fill (`claims/src/plan/block_rates.rs`). The median of that is the most that the block can have asked. A claim that cannot wait goes by it after a miss. It climbs towards it if it is far off and there is a block to spare, or if it cannot afford it. Testers showed both halves: a small penalty that dropped that rate was still late, and a close that believed it with no miss paid 70 times too much. Where parents fill nine tenths, it climbs blind.

A first fix took any bid that was passed over for proof of a higher rate, and let [a peer's pin](pin-passes-for-fee-rise.md) set everyone's. Now the evidence is in the block, the going rate does not change, and a claim that is passed over is still divided.

**Cost.** Most parents pay their own way, so such a claim may pay the block's quartile or median where its cheapest tenth would have done. A close that is ordered for the very next block can still miss it.
