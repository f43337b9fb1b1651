# An adopted channel's proof is lost if the replicas cannot save it before the LDK node stops, and a later start can publish the revoked commitment

- State: open
- Harm: revoked state
- Found by: the developer of [the fix that keeps the proof](ldk-adopted-proof-is-not-kept.md)
- Test: `an_adopted_channels_proof_outlives_an_outage` in `crates/ldk/tests/node/kept_proofs.rs`

**How it showed.** On restored stores the peer proved the loss while the replicas were paused. The node raised an `Alarm` and stopped. The peer stayed away, and the recovered node signed the commitment.

**Cause.** The proof is kept only in the cluster, and the node waits 2 s for that. By reading, replicas that are behind for a guarded channel refuse it too.

**Tried.** By reading only. The node could hold `Behind` back until the save, which a kill still defeats. Or an adopted commitment could wait for its peer's greeting after any restore, which strands the funds of a peer that is gone.
