# An error in the cluster file printed raw escape codes

- State: fixed
- Harm: security
- Found by: an independent tester of the guards and limits
- Test: `test_an_error_in_the_cluster_file_does_not_steer_the_terminal` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** An unknown key was quoted with its control characters.

**Cause.** The parser's message was shown as it came.

**Fix.** Control characters in it are replaced.
