# A revocation from a stolen `authority` folder outlasted the rotation, and locked the node out for good

- State: fixed
- Harm: stops
- Found by: a tester of the operator's tools
- Test: `test_a_rotation_lets_in_those_whom_a_stolen_authority_has_revoked` in `testing/faults/tests/test_certificates.py`

**How it showed.** The thief revoked the node with the series 2^63. After a rotation the real node was still refused, and so was each certificate that `certificates revoke` wrote.

**Cause.** The folder issued certificates by its own list and the clock, and never learned what the replicas had stored.

**Fix.** `renew`, `rotate` and `revoke` first ask the replicas, and add their lists to the folder's. They ask with a reader's certificate of a random name, since the thief may have revoked the operator too. See [the decision](../revoking-certificates.md#a-folder-that-knows-less-than-the-replicas).

**What stays.** After the highest series the member is let in, but only a rotation can shut it out again. `revoke` says so.
