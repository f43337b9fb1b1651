# Beside a Bitcoin node with no estimates, `recover` refuses every `--feerate` over 1 sat/vB

- State: open
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `faults/tests/open/test_recover_refuses_any_feerate.py`

**How it showed.** With blocks at 10 sat/vB, `--feerate 12` ended in "the fee rate must be from 1 to 1 sat/vB", and the wallet stayed. It takes a freshly synced Bitcoin node, as on a recovery machine.

**Cause.** The cap of one and a half times the estimate applies with no estimate too (crates/claims/src/resolver/withdrawal.rs). It protects a live cluster's penalties, and `recover` has none pending.

**Left to try.** With no estimate, cap by the last blocks' rates, or take the operator's rate in `recover`. `fee-wallet withdraw` uses the same cap.
