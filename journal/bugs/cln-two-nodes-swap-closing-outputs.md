# Between two Core Lightning nodes of one cluster, a fair cooperative close is refused

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `a_funder_tells_its_closing_output_from_the_peers` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** With the funder 2,000 sat ahead, the cluster found that the close took from our balance, and `close` ended as forced.

**Cause.** Both outputs pay the sweep address. Ours was taken to be the one nearest to our balance, which for a funder lacks the commitment's fee.

**Fix.** A funder tells them apart by the peer's balance, which is exact.

**What remains.** The node itself still [mistakes the outputs](cln-two-nodes-close-is-forced.md).
