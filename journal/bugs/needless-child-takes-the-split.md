# With two blocks left and one fee coin, a close that pays for itself takes that coin, and other channels' HTLCs expire

- State: open
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `closes_that_need_no_child_leave_the_only_coin_to_be_split` in `crates/claims/tests/chain/large_coins.rs`

**How it showed.** After an outage, three closes confirmed on their own fees. The coin of 240,000 sat went to a child of one, so the last block had one claim, and 900,000 sat expired. Release 0.5.0 is a race: it won all three in 4 of 6 runs, and lost all three in the others.

**Cause, by reading.** [The rehearsal](../last-blocks.md) takes a coin for every close, and never tries a split in the first block.

**Left to try.** Nothing was tried. Rehearse also with no child for the closes that pay their own way, and a split beside them. A rise in that block would then lose all three.
