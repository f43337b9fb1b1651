# A flood of an operator's requests holds up updates

- State: fixed
- Harm: stops
- Found by: an independent tester of the guards and limits
- Test: `test_an_operators_requests_hold_up_no_update` in `testing/faults/tests/test_operator_status.py`

**How it showed.** Repeated `accept-loss` requests took a replica to 1.7 GiB, and updates waited over 4 s.

**Cause.** Each waits for the flush with a whole status, and the queue counts none of that (`consensus/src/membership/decisions.rs`).

**Fix.** A replica takes eight decisions from one read of a socket, as it does pages of events, and refuses the rest as `Overloaded`. The test also floods with the operator's other requests that wait for a flush.
Answering a decision that changes nothing at once was weighed. A repeat could then report an acceptance that is not flushed yet.
