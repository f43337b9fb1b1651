# Beside a Bitcoin node with no estimates, `recover` refuses every `--feerate` over 1 sat/vB

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_refuses_any_feerate.py`

**How it showed.** With blocks at 10 sat/vB, `--feerate 12` ended in "the fee rate must be from 1 to 1 sat/vB", and the wallet stayed. It takes a freshly synced Bitcoin node, as on a recovery machine.

**Cause.** The cap of one and a half times the estimate applies with no estimate too (crates/claims/src/resolver/withdrawal.rs). It protects a live cluster's penalties, and `recover` has none pending.

**Fix.** With no estimate, the lowest median rate of the last three blocks stands in for one, in `fee-wallet withdraw` too. The cap stays, so a mistyped rate cannot burn the wallet.
