# A renewal from an older copy of the folder gave the node a revoked certificate

- State: fixed
- Harm: stops
- Found by: a tester of the operator's tools
- Test: `test_a_backup_of_the_folder_issues_no_revoked_certificate` in `testing/faults/tests/test_certificates.py`

**How it showed.** Updates went on until the node next reconnected, and then stopped.

**Cause.** The series came from the folder's own list.

**Fix.** The folder learns the replicas' lists first. A running gateway also no longer lowers its series for such a file, which let revoked callers back in (`a_file_from_before_a_revocation_lets_no_revoked_caller_back_in`). [An offline folder](offline-renewal-misses-a-revocation.md) cannot ask.
