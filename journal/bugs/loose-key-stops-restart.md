# A renewed key that all can read is used in silence, and stops the replica at its next start

- State: open
- Harm: stops
- Found by: the guards and limits
- Test: `test_a_renewed_key_that_would_stop_the_next_start_is_reported` in `faults/tests/test_operator_hosts.py`

**How it showed.** Five keys of mode 644 raised no warning. At the next restart no replica started, and a cheat went unpunished.

**Cause.** Each handshake reads the key, and only the start checks its mode (`wire/src/tls.rs`, `bundle.rs`).

**Tried.** Nothing yet. A replica should report it in its status.
