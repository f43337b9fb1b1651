# A late request without `follows` could replace a saved commitment

- State: fixed
- Harm: money
- Found by: independent testers of the gateway and of suspected losses
- Test: `a_request_that_was_overtaken_replaces_no_commitment` in `crates/quorumwatch/tests/operator/gateway_answers.rs`

**How it showed.** A dead node's commitment 1 arrived after its successor had saved another commitment 1, with a payment of 3,000,000 sat. It was saved over that one if a late read came before it, or if both came through one proxy.

**Cause.** The gateway ordered requests by their connections, which say nothing of when a request was sent.

**Fix.** Without `follows`, the writer refuses other contents under the number of a saved commitment. It compares with the channel's ledger, which a new writer reads from the replicas, so a restart forgets nothing.

**Cost.** A node that has a commitment signed anew must set `follows`.
