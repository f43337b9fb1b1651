# A close is a block late if fees jump in its last block, before any node shows it

- State: limit
- Harm: minor
- Found by: an independent tester of clients' records under load
- Test: `only_a_jump_by_nine_tenths_in_its_last_block_makes_a_close_a_block_late` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** A close was ordered within 2 blocks while the estimates lagged. The first block asked 40 sat/vB and the second 120. It confirmed in the third.

**Cause.** Its last bid rests on the estimates and on the block before.

**Tried.** In its last block a close follows the block before and adds about nine tenths. No premium covers every jump, and each one is paid by all urgent closes that meet none.

**Bound.** A jump from 40 to 76 sat/vB is met, and a larger one costs one block.
