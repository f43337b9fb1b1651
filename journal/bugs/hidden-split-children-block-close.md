# A close with one fee coin could not outbid a split of that coin, and its children, that only miners held

- State: fixed
- Harm: money
- Found by: the simulator's seeds
- Test: `a_close_outbids_a_split_and_its_children_that_only_the_miner_holds` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** The close missed all of its 6 blocks.

**Cause.** It allowed for the split's own fee. After a reorg, what was paid from the split's pieces hangs on it too.

**Fix.** From the third miss it allows for twice that fee, within three quarters of its budget. That is a guess, since no node of ours shows those children.
