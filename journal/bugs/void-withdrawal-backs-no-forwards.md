# The coins of a withdrawal that could no longer confirm backed no forwards for two weeks

- State: fixed
- Harm: stops
- Found by: a tester of the fixes to the fee wallet
- Test: `a_dropped_withdrawals_coins_back_forwards_once_it_can_no_longer_confirm` in `crates/claims/tests/chain/withdrawals.rs`

**How it showed.** A smaller withdrawal confirmed in place of a large one. Forwards were declined as if the large one had gone through.

**Cause.** [Dropped coins](dropped-withdrawal-pins-claims.md) were remembered one by one, and only time freed them.

**Fix.** They are remembered by transaction, and all count again once a block spends any of them.

Until then they still back nothing, since anyone who saw the withdrawal can have it mined. What does count is the reserve that the operator chose to keep.
