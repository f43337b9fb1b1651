# A guarded LDK channel was force-closed when either side tried a splice

- State: fixed
- Harm: stops
- Found by: a review of the protocol's features
- Test: `the_nodes_own_is_aborted` and `a_peers_is_aborted_whatever_the_nodes_setting` in `crates/ldk/tests/node/splices.rs`

**How it showed.** After `splice_channel`, the node closed the channel as refused by its signer. A peer's splice closed it too, unless `reject_inbound_splices` was on. Then LDK hung up on that peer.

**Cause.** The splice got as far as its first commitment, and the signer's refusal of that ended the whole channel.

**Fix.** The handler has LDK abort it, at the peer's `splice_init` or `splice_ack`. Aborting the node's own before the `splice_init` has gone would leave the peer quiescent.

**Cost.** An adopted channel cannot be spliced either. The guard names a channel by its funding output, so its note of a close would have missed a spliced one.
