# Closes that a peer pinned with full clusters were dealt every fee coin, so an HTLC on another channel was lost

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `closes_that_full_clusters_pin_leave_the_coins_to_others` and `a_close_whose_budget_will_pass_a_full_cluster_keeps_its_coin` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** For each fee coin, a peer that owed 60,000 sat put its commitment in the mempool with 63 children that no block took. The close for a forward of 2,000,000 sat on another channel got no coin in 18 blocks, and its payer took it.

**Cause.** [The earlier fix](pinned-claims-are-dealt-every-coin.md) took their commitment for a rival only if it had no anchor of ours. A full cluster makes that anchor useless.

**Fix.** Such a close is dealt coins last, if replacing the cluster costs more than it may pay even when all of its HTLCs are due (`claims/src/broadcaster/attempts.rs`). One whose budget will pass the pin keeps its place, since other closes would spend its coin meanwhile.

**Cost.** After each block the close has its place back until the node has refused its child again. Under a smaller pin it holds its coin until its budget has grown past that. Closes without HTLCs can [spend the coin that it needs when the pin ends](demoted-close-loses-its-coin.md).
