# A coin in a split counted for almost nothing, and that split could wait for hours

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_coin_in_a_split_counts_in_full_for_the_promised_closes` in `crates/claims/tests/chain/room.rs`, and `a_split_that_admission_waits_for_does_not_wait_for_the_estimates` in `crates/claims/tests/chain/room.rs`

**How it showed.** With 12,000 channels, 64 BTC declined a forward of 10,000 sat. While estimates lagged a rise, a top-up had admitted nothing 18 blocks later.

**Cause.** Such a coin backs one HTLC, since an outage may come before the split. The promised closes were then taken from what was left. And the split followed only the estimates.

**Fix.** The coin counts in full for the promised closes, which have time for a split. Once a block has left out a split that admission waits for, it is as urgent as one that claims wait for, if blocks say what they took.
