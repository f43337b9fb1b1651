# Two lists needed the offline folder

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `testing/faults/tests/test_certificates.py`

**How it showed.** `node list` failed with any operator's bundle, and `certificates list` with a pool's. With a revoked bundle, `exclude` blamed the replicas for not being trusted.

**Cause.** Those commands found their bundle in their own ways, and `exclude` took no answer for a bad answer.

**Fix.** They find it by one rule, and `exclude` says that nobody answers.
