# A replica whose broadcasts hung kept its fifth of the fee coins, so closes were late

- State: fixed
- Harm: minor
- Found by: an independent tester of claims on chain
- Test: `a_replica_whose_broadcasts_hang_leaves_its_fee_coins_to_the_others` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** One node never answered a broadcast. Of 30 closes with 30 coins, 5 or 6 got no child.

**Cause.** [The others took over its claims](hung-broadcasts-delay-rises.md), but it still said that it could send, so they left it its coins.

**Fix.** It stops saying so once its node has answered no broadcast for 5 s (`claims/src/broadcaster/attempts.rs`).

**Cost.** Behind so slow a node, two replicas may pick the same coin, and one has to try again.
