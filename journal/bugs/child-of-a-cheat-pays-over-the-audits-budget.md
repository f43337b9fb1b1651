# A child that gets a cheat confirmed can pay over twice the dearest market rate

- State: open
- Harm: minor
- Found by: a check of the promises on an unreleased build
- Test: `a_child_that_pays_for_a_cheat_bids_at_most_twice_the_market` in `crates/claims/tests/chain/hurried.rs`

**How it showed.** Two of 10,429 transactions for cheats paid 153,000 sat each, to take 100 million. The audit allows such a child twice the dearest market rate of the run.

**Cause.** Those two were not traced. The test shows one way: an ordered close pays through our anchor on whichever commitment waits in the mempool, and climbs to four times the going rate when blocks leave it out. That is within the close's budget, and over the audit's.

**Left to try.** Replacing the revoked commitment beyond that rate, or judging such a child as the close that it is.
