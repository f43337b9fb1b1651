# The 10 s of grace before a close can run past an HTLC's expiry

- State: open
- Harm: money
- Found by: an independent tester of suspected losses
- Test: `test_no_grace_runs_into_the_blocks_that_a_claim_needs` in `faults/tests/test_admission_deadlines.py`

**How it showed.** A preimage was saved 2 blocks before the expiry, and a block came 5 s later. The peer timed out 3,000,000 sat.

**Cause.** The grace is applied before it is asked whether the HTLC is about to be lost (`claims/src/tracker/expiries.rs`).

**Tried.** Nothing yet. The last blocks should have no grace.
