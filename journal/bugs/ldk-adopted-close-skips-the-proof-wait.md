# On whole images, an adopted channel's expired HTLC got a revoked commitment published inside the wait for a proof

- State: fixed
- Harm: revoked state
- Found by: a tester of the fixes for restores
- Test: `an_adopted_channel_waits_for_its_peers_proof` in `crates/ldk/tests/node/restores.rs`

**How it showed.** It was mined 6 s into the wait, and the peer took the channel.

**Cause.** The wait binds the replicas' freezes, which an adopted channel never passes.

**Fix.** The guard signs no adopted commitment until a serving replica's wait is over.

**Cost.** After all five machines have rebooted, such a close waits a minute, even if it is ordered.
