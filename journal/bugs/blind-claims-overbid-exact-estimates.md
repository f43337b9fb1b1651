# With no `getblockstats` and exact estimates, claims bid 1.5 times the market, and admitted HTLCs were lost

- State: fixed
- Harm: money
- Found by: a tester
- Test: `blind_claims_bid_no_more_than_a_wallet_that_was_filled_in_a_calm_can_pay` and `a_blind_wallet_far_under_its_insurance_is_not_spent_on_the_first_claims` in `crates/claims/tests/chain/insured.rs`

**How it showed.** At 199 sat/vB closes paid 310, and up to 24 of 80 admitted HTLCs expired. At 2 sat/vB, a wallet of 500,000 sat went on the first claims, and 7 of 10 HTLCs that nobody had admitted expired.

**Cause.** Blind claims took today's insured rate for the one that admission had counted. It rises with the estimates.

**Fix.** They are lifted above the going rate only as far as the wallet covers every HTLC.

**That fix lost an HTLC of its own,** as a tester found. A hundred HTLCs that nobody had admitted, 500 blocks from their expiry, lowered the bid of an admitted one in its last blocks. Up to the configured rate only the near ones count now, and `distant_htlcs_that_nobody_admitted_lower_no_blind_bid` in `own_claims.rs` shows it. With only two coins the second loss [is smaller, but remains](blind-bids-burn-a-wallet-of-few-coins.md).
