# Other people's cheap parents hide a jump in fees, and a penalty is late

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `test_cheap_parents_do_not_set_a_blocks_rate` in `faults/tests/test_chain_penalties.py`

**How it showed.** An eighth of each block was parents at 1 sat/vB with dear children, while nothing got in under 40. The penalty took 6 blocks.

**Cause.** The block's 10th percentile is of single transactions, and is taken for what it asked. The climb stops at four times that (`claims/src/resolver/market.rs`, `bidding.rs`).

**Fix.** If a block leaves out a bid of ours that beats its cheapest tenth, its rate is the first quartile that reaches that bid. If none up to the third does, the claim is taken for pinned as before.

**Cost.** A claim that a block leaves out for another reason can lift the rate to that block's third quartile, for one block.
