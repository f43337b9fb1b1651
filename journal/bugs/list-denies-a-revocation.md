# With a node's bundle, `certificates list` showed a revoked operator as never revoked

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_backup_of_the_folder_issues_no_revoked_certificate` in `testing/faults/tests/test_certificates.py`

**How it showed.** The row said `never`, though all five replicas had stored the revocation.

**Cause.** Replicas tell a node only of its own revocations.

**Fix.** A node's list has only its own row.
