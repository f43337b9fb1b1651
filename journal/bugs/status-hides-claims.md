# `status` could take its count of claims from a replica that was cut off

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_status_counts_claims_that_a_replica_which_is_cut_off_has_not_heard_of` in `testing/faults/tests/test_operator_status.py`

**How it showed.** With 20 commitments in the mempool, it showed none pending.

**Cause.** It chose the replica by height and coins alone.

**Fix.** It prefers one that is trusted, connected and level, and then the one with the most claims.
