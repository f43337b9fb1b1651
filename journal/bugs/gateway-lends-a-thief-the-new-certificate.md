# A gateway served a revoked caller under the node's new certificate

- State: fixed
- Harm: security
- Found by: a review that worked from the manual
- Test: `test_a_thief_who_waits_at_the_nodes_gateway_gains_nothing_from_its_new_certificate` in `testing/faults/tests/test_certificates.py`

**How it showed.** A thief kept a connection to the node's gateway open through the revocation. Once the new `identity.pem` was on the host, the thief force-closed a channel.

**Cause.** The gateway dialled the replicas with the new file at once, but looked at its callers' certificates only every 5 s. The earlier test restarted the gateway.

**Fix.** The gateway hangs up on an earlier series as soon as any handshake of its process takes up the new file, which is before that handshake has sent a byte. That alone failed one run in ten: a writer takes calls for half a second after its links close, and one of those went out on the new links. So a process also dials nobody after its series changes, [until those calls have ended](stalled-gateway-passes-a-thiefs-close.md).
