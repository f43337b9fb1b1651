# `status` said plain `SERVING`, with a margin, while no channel could be frozen

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_status_says_when_no_channel_can_be_frozen` in `testing/faults/tests/test_operator_status.py`

**How it showed.** One zone was cut off from the other replicas, and a third replica rebooted. Updates were saved, and `close` failed. Before the reboot, `status` had promised two more failures.

**Cause.** It never asked whether three trusted replicas reach each other.

**Fix.** The first line, the margin and the critical zones all ask that.
