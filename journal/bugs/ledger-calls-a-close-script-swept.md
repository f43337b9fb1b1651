# `ledger` counts payments to a close script as swept

- State: open
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_the_ledger_books_as_swept_only_what_reached_the_sweep_address` in `testing/faults/tests/test_close_scripts.py`

**How it showed.** `swept_sat` added up to 4,000,000, and the sweep address got nothing. The row's `sweep_address` names the script, and a note says that it was paid too.

**Cause.** A story does not say whether its payout went to a close script or to an earlier sweep address.

**What it needs.** A field in the stored story, and so a new disk and wire format. Judging by today's sweep address or `close_script_nodes` would change closed periods whenever those change.
