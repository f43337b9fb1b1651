# With no `getblockstats`, a claim refused every small fee coin, and its HTLC expired

- State: fixed
- Harm: money
- Found by: a tester
- Test: `a_blind_claim_takes_coins_that_are_worthless_at_its_bid` in `crates/claims/tests/chain/insured.rs`

**How it showed.** An HTLC of 1,000,000 sat expired at 5 sat/vB, beside 200 coins of 10,000 sat.

**Cause.** A blind claim bids the insured rate, and took only coins that bring something at that rate.

**Fix.** It does so only if those coins can pay for it. A wallet with no such coin bids what takes half of its largest. With the first rule alone the HTLC was won for 790,000 sat.
