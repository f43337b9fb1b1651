# The drill failed a sound cluster for the drill's own blackout

- State: fixed
- Harm: minor
- Found by: a developer
- Test: `test_the_drills_own_blackout_is_no_stall` in `testing/faults/tests/test_operator_drill.py`

**How it showed.** On a busy machine `deploy/drill.py` failed 4 runs of 4. One called its blackout a stall of replicas with current disks. Another crashed, because `status` has no `channels` while no trusted replica answers.

**Cause.** `replay --cluster` has come to fail a stall of over 5 s that no recorded fault explains, and the drill recorded none of its own.

**Fix.** The drill adds what it did to `faults.jsonl`, and has the record judged again. A standstill that it did not cause still fails it. It also waits while `channels` is null, which has no test of its own.

**Cost.** The record is checked twice.
