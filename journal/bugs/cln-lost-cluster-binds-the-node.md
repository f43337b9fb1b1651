# After a lost cluster, one dust HTLC kept Core Lightning from joining a new one

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `with_no_cluster_the_chain_ends_each_htlc` and `a_channel_binds_its_bundle_while_an_htlc_can_be_claimed` in `crates/cln/tests/scripted/spent.rs`

**How it showed.** The peer closed, and 300 blocks later the node still listed the channel and refused the new bundle.

**Cause.** An HTLC that `onchaind` missed was held until the cluster answered, and the channel's end with it.

**Fix.** With no cluster that has the channel, the signer searches the chain, and tells a preimage at once. It tells a failure only once the HTLC has expired and `onchaind` is done, since the cluster may only be away. The search goes back 2,016 blocks at most.
