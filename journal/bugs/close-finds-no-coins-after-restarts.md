# After restarts and a reorg, a close can wait for fee coins that the wallet has

- State: fixed
- Harm: minor
- Found by: the simulator
- Test: `restarted_replicas_find_the_coin_of_a_split_that_a_reorg_undoes` and `replicas_that_skip_blocks_keep_their_coins_until_the_scan` in `crates/claims/tests/chain/coin_hints.rs`

**How it showed.** All five replicas had restarted, and a reorg followed. A commitment then went out with no child, and was late. For five blocks, which took 2 s, no replica's plan counted any of the wallet's 90 coins.

**Cause.** That seed was not played again, but two ways lead to the same state until a scan ends, which takes minutes on the real chain. A reorg that undoes a split drops its pieces, and a replica that started after the split never knew its input. And a replica that skipped blocks, or whose node knew nothing of its chain, threw its wallet away.

**Fix.** The [list of coins](../coin-hint.md) also names those that were spent in the last 12 blocks. What the node does not confirm is kept, and checked again after a reorg. A wallet that can no longer be relied on becomes such a list.
