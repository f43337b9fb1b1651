# A top-up made the wallet's small coins unusable, and HTLCs in their last blocks were lost

- State: fixed
- Harm: money
- Found by: a tester of the fixes to the fee wallet
- Test: `a_top_up_leaves_small_coins_to_closes_in_their_last_chance` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** After an outage, with two blocks left, all six HTLCs expired. No release had this.

**Cause.** Small coins were set aside as soon as a large one could be split, though a split takes a block.

**Fix.** They are set aside only while every claim has a block to spare.
