# With small fee coins, a close without HTLCs stopped under the going rate

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `an_ordered_close_pays_for_the_inputs_of_small_coins_out_of_our_balance` in `crates/claims/tests/chain/mass_closes.rs`

**How it showed.** With coins of 10,000 sat, an ordered close offered 90 to 95 sat/vB for six blocks that asked 100.

**Cause.** Only HTLCs could pay for the inputs of further coins.

**Fix.** Half of our balance can too. A coin that brings under a quarter of its input's cost still counts for nothing, so [at 120 sat/vB that wallet is empty](smallest-coins-leave-a-close-unpaid.md) and the alarm says so.
