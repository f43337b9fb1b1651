# A top-up keeps small fee coins from closes in their last chance, and their HTLCs expire

- State: open
- Harm: money
- Found by: a tester of the fee wallet
- Test: `a_top_up_leaves_small_coins_to_closes_in_their_last_chance` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** After an outage, 6 of 6 HTLCs expired with 7,700,000 sat in the wallet. 0.5.0 wins all.

**Cause.** Worn coins [are left alone while a large one can be split](../holding-caps.md), even by closes with no block left for a split.

**Not yet tried.** Hide them only from claims that can wait.
