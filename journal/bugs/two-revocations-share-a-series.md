# A revocation from a second copy of the folder could revoke nothing, and report success

- State: fixed
- Harm: wrong answer
- Found by: a review that worked from the manual
- Test: `test_a_revocation_from_a_backup_of_the_folder_ends_the_newest_certificate_too` in `testing/faults/tests/test_certificates.py`

**How it showed.** A script revoked one member from two copies of the folder within a second. The second run said that every replica refuses the earlier certificates, and the one from the first run still worked.

**Cause.** A copy that knows nothing of the last revocation takes its series from the clock, which it read in seconds.

**Fix.** It reads microseconds. A clock that is behind gives a lower series, which the replicas refuse, so the command then fails.
