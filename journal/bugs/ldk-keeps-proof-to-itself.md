# An LDK node that was current dropped a peer's proof that the cluster was behind

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the clients
- Test: `a_peers_proof_is_shown_though_the_node_is_current` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** The cluster was restored to one commitment earlier. The peer reconnected with the secret, the cluster later closed at the revoked commitment, and the peer took 9,100,000 sat. A standby that had saved nothing yet also ran through a restore without proving it.

**Cause.** The handler passed on only secrets that the node itself had not released. The record's secret was one too old, and the writer shows only those of its own run. A node that was ahead of the cluster could also be told that it was behind, and stop before any peer connected.

**Fix.** Every greeting's secret goes to the cluster. The guard shows each channel's newest when the replicas have all restarted, and before each try of a force close. Each write of a record takes the newest secret. A node whose store has a later commitment than the cluster sits out the wait for a proof before it closes that channel (`ldk/src/restores.rs`).

**Cost.** One request in the background for each channel of a peer that connects, and one more round trip for a force close. The guard asks the replicas for their status up to four times a second.
