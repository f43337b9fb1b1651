# An offline renewal from an old backup can issue a revoked certificate

- State: open
- Harm: stops
- Found by: a tester of the operator's tools
- Test: `test_nor_does_one_that_reaches_no_replica` in `testing/faults/tests/test_certificates.py`

**How it showed.** The member is refused at its next connection. The command says that no majority answered, and names the remedy: append a replica's `revoked` to the one in `authority`, and renew again.

**Cause.** Nothing on that machine knows of the revocation.

**What it needs.** A rule that admits certificates issued after the revocation, and does not trust two clocks. [What was weighed](../revoking-certificates.md#a-folder-that-knows-less-than-the-replicas).
