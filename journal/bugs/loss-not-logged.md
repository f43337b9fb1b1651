# No log says that the cluster is proven to be behind

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_proven_loss_of_updates_is_logged` in `testing/faults/tests/test_operator_messages.py`

**How it showed.** After a restore, `status` said `BEHIND`, and no replica had logged why.

**Cause.** The log took only the chain watcher's alarms.

**Fix.** A replica logs each alarm about lost updates or forks as an error.
