# Above about 780 sat/vB the reserve's split locked the wallet's large coin

- State: fixed
- Harm: money
- Found by: a tester of the chain logic
- Test: `a_top_up_is_split_in_time_at_any_rate` and `the_split_of_a_spare_coin_follows_a_rise` in `crates/claims/tests/chain/large_coins.rs`

**How it showed.** At 900 sat/vB, 57 of 60 HTLCs expired with 1 BTC unspent.

**Cause.** The split could pay 25,000 sat a piece, whatever the rate. It went out anyway, never confirmed, and was too dear for a claim to replace.

**Fix.** It may pay four times the going rate, worked out again after each block, and each piece pays for a close at that rate. [The rule](../holding-caps.md) has the rest.

**Cost.** A wallet that is split in a spike pays that spike's rate, from its surplus.
