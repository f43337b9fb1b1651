# An LDK node that stopped for an adopted channel's proof forgets it, and its recovery can publish the revoked commitment

- State: open
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `an_adopted_channels_proof_outlives_the_node_that_saw_it` in `crates/ldk/tests/node/kept_proofs.rs`

**How it showed.** On restored stores the peer proved the loss, and the node stopped. The peer then closed or stayed away, so it showed no secret again. The recovered node broadcast after a minute, for an overdue HTLC, and the peer took 9,997,074 sat.

**Cause.** A node that stops writes nothing, [so that the newer stores can return](ldk-start-on-backups-outranks-newer-store.md). The replicas have no key of an adopted channel, so they cannot check or keep its proof.

**Tried.** By reading only. A note in the store's log would outrank the newer stores. One beside the log needs a value whose id neither history uses, and a new format. A recovery could also refuse every adopted commitment until its peer has greeted, which strands the funds of a peer that is gone.
