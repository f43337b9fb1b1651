# `status --wait` passes with a cluster file that no replica would start with

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_a_cluster_file_that_would_stop_the_next_start_is_reported` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** With an `https` URL for the chain, or the witness moved to a disk, `status --wait` passed, and then none of the five started.

**Cause.** The running replica only read its bundle again. A start checks those two later.

**Fix.** The cluster file takes only the URL that the client of the Bitcoin node does, so `init` refuses the other too. The running replica makes the start's check of where the witness lies.
