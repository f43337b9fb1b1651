# Many closes take the only fee coin from its split, one at a time

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `the_only_coin_is_split_for_many_closes_although_a_block_passed_the_split_over` in `crates/claims/tests/chain/fees.rs`

**How it showed.** Eleven closes confirmed one in every second block.

**Cause.** A split that one block had passed over lost its coin to the first close (`claims/src/broadcaster/plan.rs`).

**Fix.** If several claims wait, the split first gets a block at a higher bid.
