# A replica counted as ready before it had scanned the fee wallet, so a rolling restart stopped forwards and fees

- State: fixed
- Harm: stops
- Found by: an independent tester of other projects' public bug reports
- Test: `test_a_replica_is_ready_only_with_a_scan_or_a_hint_of_the_wallet` in `testing/faults/tests/test_operator_status.py`

**How it showed.** With scans of 120 s, all five scanned at once, and 380 of 399 forwards were refused.

**Cause.** Readiness left the wallet out.

**Fix.** `/readyz` and `status --wait` need a wallet that is scanned and checked.

**Cost.** A rolling restart takes five scans, which are minutes each on the real chain.
