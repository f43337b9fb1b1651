# A withdrawal that waits in the mempool stops every split of a fee coin, which makes closes late

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `a_top_up_is_split_while_a_larger_coin_is_being_withdrawn` in `crates/claims/tests/chain/withdrawals.rs`

**How it showed.** A large coin was being withdrawn when the reserve grew. No top-up was split, the withdrawal could not be raised since a claim was pending, and 301 of 901 closes missed their 6 blocks.

**Cause.** The split always took the largest coin, also one that a withdrawal spent.

**Fix.** Splits count and take only the coins that stay (`claims/src/plan/wallet.rs`).
