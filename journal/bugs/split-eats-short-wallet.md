# At high fees the reserve's split wasted a short wallet

- State: fixed
- Harm: money
- Found by: a tester of the chain logic
- Test: `a_short_wallet_is_split_only_for_its_claims` in `crates/claims/tests/chain/large_coins.rs`

**How it showed.** At 600 sat/vB, a top-up of 9,500,000 sat claimed 15 of 20 HTLCs, where it could pay for 18.

**Cause.** It was cut into coins of 250,000 sat, each of which lost a quarter on being made and spent.

**Fix.** The reserve is split only if what no HTLC has reserved pays for making and spending the pieces. Otherwise each claim gets one piece of its own size.

**Cost.** In such a wallet a claim may wait a block for its piece.
