# A slow block at the end of a catch-up looks like a pin, so a claim that is nearly due overpays

- State: open
- Harm: money
- Found by: a developer, on reading the fix for a slow block in a catch-up
- Test: `a_slow_block_in_a_catch_up_costs_at_most_the_money_at_risk` in `crates/claims/tests/chain/climbs.rs`

**How it showed.** A timeout on 5,000,000 sat missed a block as fees rose. The nodes then caught up on old blocks with no headers ahead, and the last took 65 s. There was no pin.

| `cltv_expiry_delta` | old blocks | blocks to spare | fee in sat |
| --- | --- | --- | --- |
| 36 | 6 | 10 | 23,740 |
| 36 | 9 | 7 | 35,155 |
| 36 | 12 | 4 | 281,250 |
| 36 | 15 | 1 | 2,250,000 |
| 36 | 16 | 0 | 4,275,000 |
| 72 | 16 | 36 | 23,740 |
| 72 | 52 | 0 | 4,275,000 |

**Cause.** The claim has been out for over a minute at a rate above the block's, and the block leaves it out. A pin that only miners hold shows in just the same way.

**Tried.** Only the block's date could tell the two apart, and going by dates [helped a pin](set-aside-misses-help-a-pin.md).
A trial let a claim with a block to spare ignore its first unexplained miss. With 4 to spare it paid 10,201 sat in place of 281,250. But replicas that took over after a blackout each waited again, and a real pin then was not beaten in time, in `a_climb_outlasts_a_blackout_and_passes_to_replicas_that_never_saw_it`. It was not measured in the sieges.

**Left to try.** The same, with that miss stored beside the first bid's height. It cannot help a claim with no block to spare.

**Bound.** The claim pays four times the going rate, or the money at risk. That is 85% of the HTLC with no block to spare, about halves for each that it has, and is under 1% with 7.
