# A node spent what its stuck close had already offered, and left another node nothing for a forward

- State: fixed
- Harm: money
- Found by: the sieges of the fee wallet
- Test: `what_a_neighbours_stuck_close_has_offered_is_not_spent_twice` in `crates/claims/tests/chain/wallet_sieges.rs`

**How it showed.** In 4 of 1,000 sieges, an admitted forward of 1,000,000 sat was lost at a flat 150 sat/vB.

**Cause.** A neighbour's padded close offered up to 508,000 sat of the surplus, and stuck. The ledger goes by blocks, so it later reserved that sum for the neighbour's other HTLCs too. They spent the free coins, and only the stuck one was left.

**Fix.** All that a node's claims have offered or been granted must leave the other nodes their parts (`claims/src/broadcaster/fairness.rs`). The coins of a priced-out claim count whole, unless any close could replace it.

**Cost.** With a short wallet, that node gives up more of its own HTLCs, the least urgent first.
