# A close that nobody ordered can pay more in fees than it saves

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_a_close_that_nobody_ordered_pays_no_more_than_it_saves` in `faults/tests/test_chain_fees.py`

**How it showed.** Late cooperative closes were forced at 2 sat/vB, and blocks then asked 100. The wallet paid 745,200 sat for 10,000.

**Cause.** Whether a close was ordered is guessed from its deadline, which also fits the cluster's own freezes (`claims/src/resolver/owed.rs`).

**Tried.** Nothing yet. The seal should record who ordered it.
