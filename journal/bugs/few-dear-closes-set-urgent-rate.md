# A quarter of a block of dear, leisurely closes set the rate of all urgent ones

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes to fees
- Test: `dear_closes_that_leave_the_urgent_ones_room_do_not_set_their_rate` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** Blocks asked 5 sat/vB. 75 urgent closes paid 100, which took 81,557,850 sat and not 4,061,250, though the 28 dear ones could not have kept them out.

**Cause.** The [fix for backlogs](urgent-close-behind-dearer-backlog.md) took a backlog to be in the way whenever all claims together needed the blocks that were left, and then took the rate of its dearest quarter of a block. No release had it.

**Fix.** A claim beats only the rate at which less urgent claims overflow the room that it and the more urgent ones leave (`claims/src/plan/bids.rs`).
