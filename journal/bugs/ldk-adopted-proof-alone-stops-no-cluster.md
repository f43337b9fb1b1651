# After whole machines are rolled back, an adopted peer's proof stops the LDK node but not the cluster, which can publish a revoked commitment until a guarded channel's peer connects

- State: open
- Harm: revoked state
- Found by: a developer, who played the scenes of restores on whole images
- Test: `an_adopted_proof_alone_stops_the_images` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node had the proof and raised its alarm. The guarded channel's peer stayed away, and the cluster froze that channel at its revoked commitment.

**Cause.** The replicas have no keys of an adopted channel, so they cannot check its secret.

**Tried.** The node [listens for the other peers](ldk-adopted-proof-spares-the-cluster.md), and refuses a recovery. Left to try: a request by which a node holds the freezes of its own channels until the operator's word. It is a new rule of the protocol.
