# Worn fee coins that could pay nothing silenced the alarm, and kept a top-up from being split

- State: fixed
- Harm: stops
- Found by: a tester of the chain logic
- Test: `worn_coins_do_not_silence_the_alarm` and `worn_coins_do_not_keep_a_top_up_from_being_split` in `crates/claims/tests/chain/large_coins.rs`

**How it showed.** At 300 sat/vB, 2,000 coins of 20,000 sat raised no alarm. After a top-up, 15 of 20 closes were late.

**Cause.** The alarm, the warning and the split counted coins at face value.

**Fix.** All count what a coin brings at the going rate, and leave out a withdrawal's. While a large coin can be split, claims do not take coins that lose over a third on their input.

**Cost.** The alarm comes a little sooner.
