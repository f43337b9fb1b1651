# Without its cluster, a Core Lightning host with no folder and no gossip_store never started

- State: fixed
- Harm: stops
- Found by: a second reader of the connector
- Test: `it_waits_for_no_announcement_and_takes_no_close` in `crates/cln/tests/scripted/stranded.rs`

**How it showed.** After [`recover --without-cluster`](../cln-without-cluster.md), a real node with an announced guarded channel hung at its start, so its wallet stayed out of reach. No release had it.

**Cause.** Such a host announces its channels before any plugin runs. The signer looked the funding key up in the cluster, which is behind and never answers.

**Fix.** In that mode the stock signer signs every announcement.
