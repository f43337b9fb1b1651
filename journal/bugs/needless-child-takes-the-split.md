# With two blocks left and one fee coin, a close that pays for itself takes that coin, and other channels' HTLCs expire

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `closes_that_need_no_child_leave_the_only_coin_to_be_split` in `crates/claims/tests/chain/large_coins.rs`

**How it showed.** After an outage, three closes confirmed on their own fees. The coin of 240,000 sat went to a child of one, so the last block had one claim, and 900,000 sat expired. Release 0.5.0 is a race: it won all three in 4 of 6 runs, and lost all three in the others.

**Cause, by reading.** [The rehearsal](../last-blocks.md) takes a coin for every close, and never tries a split in the first block.

**Fix.** [Coins follow obligations](../insured-rate.md): the coin is split when the HTLCs come, and not when they fall due. Each close then has its own, whether or not it needs a child.

**What stays.** An outage that begins before the HTLCs come leaves the coin whole. No payment or forward is admitted during it.
