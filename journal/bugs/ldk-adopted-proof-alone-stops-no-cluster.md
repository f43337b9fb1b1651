# After whole machines were rolled back, an adopted peer's proof stopped the LDK node but not the cluster, which could publish a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a developer, who played the scenes of restores on whole images
- Test: `an_adopted_proof_alone_stops_the_images` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node had the proof and raised its alarm. The guarded channel's peer stayed away, and the cluster froze that channel at its revoked commitment.

**Cause.** The replicas have no keys of an adopted channel, so they cannot check its secret.

**Fix.** The node saves a [doubt](../ldk-images.md#doubts) with each of its channels, and no close of ours is signed for those. The model is `testing/model/src/doubts.rs`.

**Cost.** Until a recovery or the operator lifts it, HTLCs on those channels can expire undefended, also if only a moved-in backup was old. A commitment that was cleared before the doubt was saved still goes out.
