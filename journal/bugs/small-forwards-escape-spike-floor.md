# Forwards of under 11,000 sat are admitted at a calm's fees, and lost in a mild rise

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `small_forwards_count_at_the_highest_rate_at_which_they_are_worth_claiming` in `crates/claims/tests/chain/forwards/wallet.rs`

**How it showed.** A wallet of 2,000,000 sat admitted 1,200 forwards of 9,000 sat at 2 sat/vB. At 15 sat/vB, 800 of them were unclaimed at their expiry.

**Cause.** An HTLC was priced at the going rate and at 50 sat/vB. One that is not worth claiming at 50 costs most in between.

**Fix.** Each HTLC is priced at the highest rate, up to 50 sat/vB, at which it is worth claiming (`claims/src/resolver/cover.rs`, `quorum/src/outlook.rs`).

**Cost.** While fees are low, the wallet must hold about twice the amount of each such forward.
