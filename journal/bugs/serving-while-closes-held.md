# `status` says plain `SERVING` while no channel can be frozen

- State: open
- Harm: minor
- Found by: the operator's tools
- Test: `test_status_says_when_no_channel_can_be_frozen` in `faults/tests/test_operator_status.py`

**How it showed.** One zone was cut off from the other replicas, and a third replica rebooted. Updates were saved, and `close` failed.

**Cause.** `status` never asks whether three trusted replicas reach each other (`quorumwatch/src/commands/status/`).

**Tried.** Nothing yet.
