# The top of a blind climb still used up the budget for outbidding a pin

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges, seed 11569 at commit e0c5f572
- Test: `the_top_of_a_blind_climb_leaves_that_budget_too` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** No node knew the going rate. A pin of 630,420 sat kept a revoked HTLC of 5,000,000 sat past its third block, although it was within both shares. The trace seemed to show a bid that stopped at 961 sat/vB, but the pin had replaced that bid.

**Cause.** [The earlier fix](blind-climb-spends-the-budget-for-pins.md) freed a blind climb up to 500 sat/vB, and a large penalty climbs to 1,000. The cheat's two others were charged 173,000 sat for that, which left 627,486 of the channel's 800,000.

**Fix.** The whole of the climb buys block space. A cheat could already cost both sums, if its pin came before the climb.
