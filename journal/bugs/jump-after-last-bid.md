# A close is a block late if fees jump in its last block, before any node shows it

- State: open
- Harm: minor
- Found by: an independent tester of clients' records under load
- Test: `a_second_jump_in_fees_makes_no_urgent_close_late` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** A close was ordered within 2 blocks while the estimates lagged. The first block asked 40 sat/vB and the second 120. It confirmed in the third.

**Cause.** Its last bid rests on the estimates and on the block before.

**Tried.** In its last block a close follows the block before and adds about nine tenths. No premium covers every jump, and each one is paid by all urgent closes that meet none.
