# A peer's proof for a channel that LDK had closed was lost if the cluster was away for 2 s

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the clients
- Test: `a_proof_that_meets_an_outage_is_not_lost` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** The peer got an error, closed, and never greeted again. The restored cluster stayed SERVING.

**Cause.** The guard hung up by giving LDK a message out of place. For a channel that it has closed, LDK answers that with an error.

**Fix.** The handler has the peer disconnected itself, and goes on showing the cluster the secret in the background.
