# A pool's sample layout sent the RPC password across the network in clear

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `crates/quorumwatch/tests/operator/init.rs`

**How it showed.** All five slots named `http://` on another host, and nothing warned of that.

**Cause.** Only the page on Bitcoin Core said that its RPC needs a tunnel.

**Fix.** The sample says so, and `init` and `pool init` warn of any node that is not on loopback.
