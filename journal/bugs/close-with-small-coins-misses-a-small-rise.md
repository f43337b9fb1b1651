# A padded close that was out with many small fee coins did not follow a small rise, and lost an insured HTLC

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_close_that_is_out_with_many_small_coins_follows_a_small_rise` in `crates/claims/tests/chain/insured.rs`

**How it showed.** The wallet had 90 coins of 60,000 sat, and the commitment 50 HTLCs. The close went out at 440 to 485 sat/vB, and fees rose to the insured 500 before the next block. It had not confirmed 18 blocks later, and an HTLC of 4,000,000 sat was lost. With coins of 80,000 sat it was up to six blocks late.

**Cause.** [Its limit was raised for the inputs](small-coins-cap-a-padded-close.md) only while it took a further coin. With the next block it had its first limit again, which was under what it paid already, so it sought no coin.

**Fix.** Each plan raises a close's limit by the same rule, for the coins that it holds.
