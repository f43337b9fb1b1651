# Where no node knew the going rate, a cheat's other penalties used up the budget for outbidding a pin

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges
- Test: `a_blind_climb_leaves_the_budget_for_outbidding_a_pin` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** In one of 10,000 sieges, a pin of 154,840 sat kept a revoked HTLC of 1,000,000 sat past its third block, although it was within both shares.

**Cause.** With no estimate and no block's rate, penalties climb to 500 sat/vB. All that they paid over twice the floor counted as haste, which left 124,404 sat of the channel's 800,000.

**Fix.** What a blind climb may pay anyway buys block space, and is not charged to that budget (`ordinary_rate` in `claims/src/plan/price.rs`).
