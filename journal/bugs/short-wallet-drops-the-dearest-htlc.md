# A short wallet gave up its most valuable HTLC for a cheaper one

- State: fixed
- Harm: money
- Found by: a tester of earlier testers' leads
- Test: `a_short_wallet_gives_up_no_dear_htlc_for_a_cheaper_one` in `crates/claims/tests/chain/books.rs`

**How it showed.** A wallet that could pay for either claimed 3,000,000 sat, and lost 9,000,000.

**Cause.** The ledger reserved greedily by value over cost, which has no lower bound.

**Fix.** It also plans with each of the four dearest channels that it left out in first place. It takes such a plan if that saves a twentieth more.

**Cost.** Up to five plans in place of one, where a channel that is left out has over a twentieth of the value. This is still no exact optimum.
