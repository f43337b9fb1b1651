# A flood of an operator's requests holds up updates

- State: open
- Harm: stops
- Found by: the guards and limits
- Test: `test_an_operators_requests_hold_up_no_update` in `faults/tests/test_operator_status.py`

**How it showed.** Repeated `accept-loss` requests took a replica to 1.7 GiB, and updates waited over 4 s.

**Cause.** Each waits for the flush with a whole status, and the queue counts none of that (`quorum/src/replica/decisions.rs`).

**Tried.** Nothing yet. A decision that changes nothing should not wait for a flush.
