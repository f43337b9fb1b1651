# A cheater's offer that was withdrawn at once made a penalty pay a quarter more

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `a_penalty_that_a_passing_bluff_refused_pays_no_more_for_that` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** An offer came between the look at the mempool and the broadcast, and was gone by the next look. The penalty then paid 51 sat/vB, and not 40.

**Cause.** After a refusal, every claim bid against the rival that it could no longer see.

**Fix.** A penalty outbids only rivals that it sees.
