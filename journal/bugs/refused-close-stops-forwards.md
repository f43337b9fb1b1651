# A refused cooperative close stops forwards from its channel

- State: open
- Harm: minor
- Found by: the clients and gateway
- Test: `test_a_refused_close_stops_no_forward` in `faults/tests/test_admission_forwards.py`

**How it showed.** Forwards from the open channel were refused as `IncomingClosed`, for as long as other channels went on closing.

**Cause.** The writer marks the channel's hashes when the close is ordered, and a refusal does not take that back (`quorum/src/writer/outlooks.rs`).

**Tried.** Nothing yet.
