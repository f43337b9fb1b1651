# A revoked output that is only just worth its fee waits behind closes of ours that were out before the cheat

- State: limit
- Harm: late penalty
- Found by: an independent reader of the manual
- Test: `the_largest_mass_close_leaves_such_a_penalty_the_first_block_with_room`, `the_largest_mass_close_is_in_time_if_fees_rise_by_a_twentieth_before_a_burst_of_four_blocks` and `such_a_penalty_is_in_time_behind_closes_that_were_out_before_the_cheat` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** In a test at 120 sat/vB, 230 revoked HTLCs of 14,000 sat lost their block to our closes, and so did ones of 13,000. Both were taken at once with no closes, and ones of 15,000 passed the closes. Three blocks of closes make such a penalty late.

**Cause.** The closes bid a little over the going rate, and that rate would cost these outputs more than they may pay.

**Mended in part.** [A penalty's last reserve goes into passing the closes](small-htlcs-behind-closes.md). Unsent closes with two blocks to spare bid under it, and the others do for its third block. That leaves the closes that were out already.

**Tried.** [Both ways to keep those under it](../room-in-blocks.md) make closes late.

| with 11,500 closes ordered | the penalty | closes that are late |
| --- | --- | --- |
| all go out with their premium, as now | up to 5 blocks | none |
| at most 1.9 blocks are out | in time | 1,780 of 10,000, after two bursts of three blocks |
| those beyond 2.9 blocks wait at 0.5% over the going rate, and are raised in their turn | 2 blocks | 861, after a rise of 5% and a burst of four blocks |

**Why nothing can work.** Take a mass close that needs more than five of its six blocks, and let p be the highest rate that the outputs can pay, a few percent over the going rate. A fee cannot be lowered once it is out, and two futures have the same past.

- A cheat confirms in a block that has none of our closes. Its penalty is in one of the next three only if less than three blocks of closes pay over p.
- The going rate passes p, and four blocks come before a raise can be signed and relayed. The closes have less than a block to spare, so they are in time only if more than three blocks of them pay over p.

No choice of bids serves both. The only other way ahead is a fee coin that pays more than p, which is more than the outputs bring.
The closes get the choice, since they hold whole channels, and these outputs bring at most the closes' premium on their own weight.

**Bound.** It takes three blocks of closes that were out before the cheat, and outputs that cannot pay those closes' rate. The first block with room takes them, so the wait ends with the mass close. It loses no money, since the cheater can take these outputs only after its delay.

**A second reader** found that the argument holds for every way that loses no money, and no further. A fee coin would serve both at a sure loss, and evicting our own closes costs their whole fee.
It also needs six blocks to be promised through a burst: given time for a raise after each block, the cheap tail serves both. And 10,000 closes without HTLCs fill only 4.6 blocks, so for them the burst must have five.
