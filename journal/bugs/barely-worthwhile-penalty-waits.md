# A revoked output that is only just worth its fee waits behind closes of ours that were out before the cheat

- State: open
- Harm: late penalty
- Found by: an independent reader of the manual
- Test: `such_a_penalty_is_in_time_behind_closes_that_were_out_before_the_cheat` and `the_largest_mass_close_leaves_such_a_penalty_its_third_block` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** In a test at 120 sat/vB, 230 revoked HTLCs of 14,000 sat lost their block to our closes, and so did ones of 13,000. Both were taken at once with no closes, and ones of 15,000 passed the closes. Three blocks of closes make such a penalty late.

**Cause.** The closes bid a little over the going rate, and that rate would cost these outputs more than they may pay.

**Tried.** [A penalty's last reserve goes into passing the closes](small-htlcs-behind-closes.md), and unsent closes with two blocks to spare bid under it. That left the closes that were out already, and those with no block to spare.

**Mended in part.** Unsent closes with no block to spare also bid under it, for its third block.

**A fix that was taken out.** With [at most 1.9 blocks of closes out](../room-in-blocks.md), the penalty was in time behind 11,500 closes, where it takes five blocks. But closes were then late after a burst of blocks. Commit cbebfff7 has it.

**Bound.** The first block with room takes it. The wait loses no money, since the cheater can take these outputs only after its delay.

**Left to try.** Sending the closes beyond two blocks at barely the going rate, and raising them in their turn. Or a fee coin could pay the difference, which turns a gain of about 1,600 sat for each output into a loss.
