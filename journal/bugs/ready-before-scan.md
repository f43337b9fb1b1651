# A replica counts as ready before it has scanned the fee wallet, so a rolling restart stops forwards and fees

- State: open
- Harm: stops
- Found by: an independent tester of other projects' public bug reports
- Test: `test_a_replica_is_not_ready_before_it_has_scanned_the_wallet` in `faults/tests/test_operator_status.py`

**How it showed.** With scans of 120 s, all five scanned at once, and 380 of 399 forwards were refused.

**Cause.** Readiness leaves the wallet out (`replica/src/metrics/readiness.rs`).

**Tried.** Nothing yet.
