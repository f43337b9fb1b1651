# A renewed key that all could read was used in silence, and stopped the replica at its next start

- State: fixed
- Harm: stops
- Found by: an independent tester of the guards and limits
- Test: `test_a_renewed_key_that_would_stop_the_next_start_is_reported` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** Five keys of mode 644 raised no warning. At the next restart no replica started, and a cheat went unpunished.

**Cause.** Each handshake reads the key, and only the start checked its mode.

**Fix.** Every 2 s a replica loads its bundle as a start would. Whatever would stop that start is in its log and in `status`, and fails `status --wait`.
