# The top-up that the alarm named became one coin, which serves one claim a block, so HTLCs were lost all the same

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `the_sum_that_the_alarm_names_makes_enough_coins_for_many_small_closes` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** With an empty wallet at 10 sat/vB, the alarm asked 154,040 sat for 20 closes. Twice that came at once, and all 20 HTLCs were lost. Release 0.3.0 does the same.

**Cause.** The alarm added up fees. A claim takes a whole coin for a block, and such a sum is too small to split.

**Fix.** The sum has at least 275,000 sat for each waiting claim, which is what a split takes for a coin (`claims/src/broadcaster/plan.rs`).

**Cost.** It names far more than the fees. The rest stays in the wallet.
