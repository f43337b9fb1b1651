# A waiting withdrawal was copied once for each of its coins

- State: fixed
- Harm: minor
- Found by: a reading of the code
- Test: `a_withdrawal_is_not_fetched_once_for_each_of_its_coins` in `crates/claims/tests/chain/withdrawals.rs`

**How it showed.** By reading. A withdrawal of 500 coins meant 500 copies of it in each search.

**Cause.** The search for coins that are leaving asked for the spender of each coin in full.

**Fix.** It asks for their ids, and then for one copy of each (`claims/src/resolver/withdrawal.rs`).
