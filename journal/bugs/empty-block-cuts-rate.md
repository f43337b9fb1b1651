# One empty block cuts the going rate where fewer than three nodes have an estimate

- State: fixed
- Harm: late penalty
- Found by: an independent tester of the fixes to fees
- Test: `one_empty_block_does_not_cut_the_rate_but_two_do` in `crates/claims/src/plan/block_rates.rs`

**How it showed.** By reading. An estimate of 100 sat/vB counted as a leap after an empty block, and was cut to 4. With no estimate, the rate was 1 for three blocks.

**Cause.** A block that was not full was taken to have asked nothing, though a miner may have had no time to fill it (`claims/src/plan/market.rs`).

**Fix.** The first such block after a full one is not read.

**Cost.** When the mempool does run empty, the last full block's rate holds for one block more.
