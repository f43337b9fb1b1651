# A refused cooperative close stops forwards from its channel

- State: fixed
- Harm: minor
- Found by: an independent tester of the clients and gateway
- Test: `test_a_refused_close_stops_no_forward` in `testing/faults/tests/test_admission_forwards.py`

**How it showed.** Forwards from the open channel were refused as `IncomingClosed`, for as long as other channels went on closing.

**Cause.** The writer marked the channel's hashes when the close was ordered, under one timer for all channels, and a refusal did not take that back.

**Fix.** Each channel's hashes are kept apart, and dropped when its last order is refused (`writer/src/outlooks/foreseen.rs`).
