# If no node says what blocks took, a small wallet of few coins overpays, and HTLCs that nobody admitted expire

- State: open
- Harm: money
- Found by: a tester
- Test: `a_blind_wallet_of_two_coins_far_under_its_insurance…` in `crates/claims/tests/chain/own_claims.rs`

**How it shows.** A wallet of two coins of 250,000 sat has ten HTLCs of 500,000 that nobody admitted. An outage leaves three blocks at 2 sat/vB. About 350,000 sat go on fees, and two HTLCs expire. With `getblockstats` all ten cost 16,000.

**Cause.** Not traced. [Bids now stay](blind-claims-overbid-exact-estimates.md) within what the wallet covers for all, which cut the loss from seven to two, and ended it with ten coins.

**Until it is mended,** let every replica's Bitcoin node answer `getblockstats`.
