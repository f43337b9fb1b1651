# Raising a waiting withdrawal could take the wallet below its reserve

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_raising_a_withdrawal_leaves_the_reserve_that_has_grown_since` in `testing/faults/tests/test_operator_wallet.py`

**How it showed.** 100 channels were opened while a withdrawal waited. Raising its fee left 25,250,000 sat, where 50,250,000 were recommended.

**Cause.** A replacement keeps all the coins of the earlier transaction, and nothing checked that the rest covered the reserve.

**Fix.** The command refuses to raise it until they do.
