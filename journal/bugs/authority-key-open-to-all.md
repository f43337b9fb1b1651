# `certificates` used an authority's key that all could read

- State: fixed
- Harm: security
- Found by: an independent tester of the guards and limits
- Test: `test_an_authority_key_that_all_can_read_is_refused` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** `renew` took a `current.pem` of mode 644.

**Cause.** Only a replica's start checked modes.

**Fix.** The key is refused, as a seed is.
