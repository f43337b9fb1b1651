# Blocks under 1 sat/vB pass for empty, so one dear block sets a withdrawal's rate

- State: fixed
- Harm: minor
- Found by: an independent tester
- Test: `with_no_estimates_one_dear_block_among_cheap_ones_does_not_set_a_withdrawals_rate` in `crates/claims/tests/chain/withdrawals.rs`

**How it showed.** With no estimates, and last blocks whose medians were 0.5, 30 and 0.5 sat/vB, `recover` paid 266,520 sat to empty 130 coins. With 1, 30 and 1 it paid 8,884.

**Cause.** Nodes round a block's rates down to whole sat/vB, and a median of 0 was taken for an empty block's.

**Fix.** An empty block is told by its weight.
