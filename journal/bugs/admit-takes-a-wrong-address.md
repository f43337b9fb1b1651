# `admit` entered a mistyped address, and reported the right one

- State: fixed
- Harm: minor
- Found by: a tester of pools
- Test: `test_admit_refuses_a_successor_that_names_another_address` in `testing/faults/tests/test_moved_addresses.py`

**How it showed.** After a typo in `move --to`, the admitted replica could not be reached.

**Cause.** It never compared `--at` with the address that the successor claimed.

**Fix.** It refuses a difference, and names both.
