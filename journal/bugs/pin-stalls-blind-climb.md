# Where nodes did not say what blocks paid, a pin in a penalty's first block left its bid too low for the third

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges
- Test: `a_blind_penalty_climbs_also_for_a_block_that_a_pin_kept_it_out_of` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** In 3 of 50,000 sieges a penalty on 5,000,000 sat bid 48 sat/vB in its third block, which asked 50.

**Cause.** A blind climb takes two misses, and a block that a rival kept the claim out of counted as none.

**Fix.** For a penalty it counts as one, if blocks tell no rate.

**Cost.** Such a penalty may pay up to its blind ceiling, which is under 0.8% of what it takes.
