# A fenced gateway answered some steps as out of order, and kept memory for each

- State: fixed
- Harm: minor
- Found by: independent testers of the guards and of clients' records under load
- Test: `test_a_fenced_gateway_says_so_of_a_step_that_was_overtaken` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** A replaced gateway refused a step where it should have said `fenced`, which failed `audit.rivals --load`. After 3,670,528 steps for new channels it had taken 1,219 MiB.

**Cause.** The gateway noted and judged each step's commitments before it asked the writer, and a fenced answer left the note there.

**Fix.** The gateway keeps nothing of a step any more. The writer judges late steps, and looks first at whether it is fenced.
