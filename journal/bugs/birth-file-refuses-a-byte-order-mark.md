# A `birth` file with a byte order mark cannot be read

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_birth_with_a_byte_order_mark_is_read` in `testing/faults/tests/test_operator_messages.py`

**How it showed.** An operator wrote the file in an editor that adds the mark, which `cluster.toml` accepts.

**Cause.** It was read as a file that only programs write.

**Fix.** It is read like every other file that people write.
