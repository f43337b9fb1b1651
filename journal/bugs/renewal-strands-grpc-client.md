# After the runbook's renewal, a gRPC node stopped saving when its old certificate expired

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: none, since only the runbook was wrong. The tester's control reconnects, and passes

**How it showed.** The operator renewed and copied the files, as the alert said. The Python client kept the certificate that it had loaded, and was refused for good once that expired.

**Cause.** gRPC libraries read their credentials once. The runbook asked for a new connection only in a rotation.

**Fix.** [The runbook](../../docs/runbook.md#rotate-certificates) and the alert ask for one after a renewal too.

**Left.** A node that is locked out of its gateway pages nobody, because the gateway still reaches the replicas.
