# A close that was ordered within two blocks spent one of them on a stale estimate

- State: fixed
- Harm: stops
- Found by: replays of closes after a blackout
- Test: `a_close_that_is_ordered_within_two_blocks_goes_by_the_last_block_at_once` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** A block had shown a jump to 120 sat/vB, and the close went by the old estimate until one block was left. Whoever gave the order may have counted the block that showed the jump, so that was late.

**Cause.** Only a claim with one block left heeded the last block.

**Fix.** A close that is ordered within two blocks heeds it at once.

**Cost.** One dear block can set the fee of such a close, within its budget.
