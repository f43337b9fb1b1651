# A child that gets a cheat confirmed can pay over twice the dearest market rate

- State: fixed
- Harm: minor
- Found by: a check of the promises on an unreleased build
- Test: `a_child_that_pays_for_a_cheat_bids_at_most_twice_the_market` in `crates/claims/tests/chain/hurried.rs`

**How it showed.** Two of 10,429 transactions for cheats paid 153,000 sat each, to take 100 million. The audit allows such a child twice the dearest market rate of the run.

**Cause.** Those two were not traced. The test shows one way: an ordered close pays through our anchor on whichever commitment waits in the mempool, and climbs to four times the going rate when blocks leave it out. That is within the close's budget, and over the audit's.

The two paid 2.8 times the market, which is also what an overdue close opens at in a backlog. So a lower climb would not have been enough.

**Fix.** A child on the peer's commitment has a budget of twice the going rate, unless we have an HTLC in it or blocks do not say what they took.
