# A Bitcoin node's error could forge a log line

- State: fixed
- Harm: security
- Found by: an independent tester of the guards and limits
- Test: `test_a_bitcoin_nodes_words_forge_no_log_line` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** A line break in its message began a new line of the log.

**Cause.** The message was shown as it came.

**Fix.** A node's errors, rejections and unreadable answers are shown escaped.
