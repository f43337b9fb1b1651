# A static backup whose disk hung stopped growing, and nothing said so

- State: fixed
- Harm: wrong answer
- Found by: a tester of the operator's tools
- Test: `test_a_backup_that_has_stopped_growing_is_reported` in `testing/faults/tests/test_backup_writes.py`

**How it showed.** A minute after ten openings the file lacked nine, and `backup_failing` was 0.

**Cause.** Only a write that returned an error counted as a failure.

**Fix.** A write that has not ended in 30 s has failed, whatever it waits for. An outage of the cluster no longer clears a failure.
