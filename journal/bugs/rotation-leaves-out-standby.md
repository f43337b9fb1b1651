# The runbook's rotation left out a standby's bundle, so the next failover failed

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: none, since only the runbook was wrong

**How it showed.** After a rotation that followed the runbook, all five replicas were of an unknown issuer to the standby gateway.

**Cause.** The runbook named seven bundles. A standby holds an eighth copy, and does not connect until it is needed.

**Fix.** [The runbook](../../docs/runbook.md#rotate-certificates) has the node's files copied to every standby.
