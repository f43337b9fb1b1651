# Other people's parents that paid more than a stale bid made a close miss its deadline

- State: fixed
- Harm: minor
- Found by: an independent tester of claims on chain
- Test: `parents_that_pay_more_than_a_stale_bid_make_no_close_late` in `crates/claims/tests/chain/rates.rs`

**How it showed.** Fees went from 2 to 100 sat/vB, and an eighth of each block was parents at 15. A close that was ordered within 6 blocks bid 29 sat/vB for its last, and took 7.

**Cause.** [The rate beyond the parents](cheap-parents-cap-bids.md) counted only after a miss that the block's own rate did not explain, and the parents' rate explained each one.

**Fix.** With one block left, any miss is enough (`claims/src/plan/price.rs`).

**Cost.** A claim that has sat out a real rise may pay the block's quartile or median in its last block.
