# Just after a blackout, `admit` refused because a dead replica was "still running"

- State: fixed
- Harm: minor
- Found by: repeated runs of a test on a busy machine
- Test: `test_an_old_store_returns_under_a_new_generation_only_on_the_operators_word` in `testing/faults/tests/test_moves.py`

**How it showed.** In 2 of 10 runs `admit` gave another refusal than the expected one, within a second of the replicas' start. The test did not print it, so the cause is from the logs' times and from reading.

**Cause.** A replica that has just started counts every peer as live for half a second. The command allowed for that only if some replica already answered when it began.

**Fix.** It refuses only if the replica is heard at each of five looks, a second apart.

**Cost.** A right refusal takes 4 s, and not 1.
