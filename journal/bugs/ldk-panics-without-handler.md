# Without `guard.channel_handler`, LDK can panic, and a peer's proof that the cluster is behind is then lost

- State: fixed
- Harm: revoked state
- Found by: the documents' own limits
- Test: `a_node_without_the_handler_gets_no_peer_and_no_signature` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** With the manager itself as the `chan_handler`, LDK panics on a greeting that proves it behind, and a restored cluster goes on taking a revoked commitment for current. LDK also panicked four times in one run of 100 kills, on a fulfil that a peer repeated, and it lets a `shutdown` overtake an HTLC.

**Cause.** Only the handler sees the peers' messages. LDK shows the signer the number of the peer's secret, and never the secret.

**Fix.** The handler is required. Until a peer has connected through it, the gate lets none in, the signer signs and releases nothing, and an alarm names the missing step. Nothing in the signer could have done instead: an error there panics too, and a wrong point has LDK order the close of the revoked state.

**Cost.** A node that was written without the handler stops working until it has one.
