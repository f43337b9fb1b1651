# `init` takes addresses that cannot work

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_init_refuses_an_address_that_cannot_work` in `testing/faults/tests/test_operator_messages.py`

**How it showed.** It accepted `0.0.0.0` as an address to dial, and a metrics port equal to the replica's own. A host name for metrics got only "invalid socket address syntax".

**Cause.** Each address was checked alone, for its syntax.

**Fix.** `init` refuses both, and the error for a host name says what is wanted.
