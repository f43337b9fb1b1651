# Without `guard.channel_handler`, LDK can panic, and a peer's proof that the cluster is behind is then lost

- State: open
- Harm: revoked state
- Found by: the documents' own limits
- Test: `a_proof_reaches_the_cluster_without_the_handler` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** With the manager itself as the `chan_handler`, LDK panics on a greeting that proves it behind, and a restored cluster goes on taking a revoked commitment for current. LDK also panicked four times in one run of 100 kills, on a fulfil that a peer repeated, and it lets a `shutdown` overtake an HTLC.

**Cause.** Only the handler sees the peers' messages. LDK shows the signer the number of the peer's secret, and never the secret.

**Tried.** Nothing in the signer can help: an error there panics too, and a wrong point has LDK order the close of the revoked state. The fix that is left is to turn every peer away until the node has a handler, which stops nodes that were written without one.
