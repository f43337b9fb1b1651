# A replaced gateway that reached only a minority still got announcement signatures

- State: fixed
- Harm: minor
- Found by: an independent tester of the clients and gateway
- Test: `test_a_gateway_that_reaches_only_a_minority_gets_no_announcement_signed` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** `SignAnnouncement` succeeded with two replicas in reach.

**Cause.** Any one replica signs, and it may have missed the takeover.

**Fix.** The gateway also asks a majority whether it is still the writer. A Rust program can call `confirm` for the same.

**Cost.** `SignAnnouncement` needs three trusted replicas.
