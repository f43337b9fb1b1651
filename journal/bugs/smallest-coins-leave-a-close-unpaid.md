# Fee coins that barely pay for their own input are not used for a close

- State: open
- Harm: stops
- Found by: a tester
- Test: `an_ordered_close_takes_coins_that_barely_pay_for_their_inputs` in `crates/claims/tests/chain/mass_closes.rs`

**How it shows.** The wallet has 200 coins of 10,000 sat, and blocks ask a steady 120 sat/vB. Order a channel without HTLCs closed within six blocks. No child is sent, the close does not confirm, and the alarm asks for more bitcoin, though the coins together could pay. At 110 sat/vB it confirms in time.

**Cause.** A coin that brings under a quarter of its input's cost counts for nothing. [The fix for lower rates](small-coins-leave-a-close-under-the-rate.md) kept that rule.

**Next.** Use such coins when there are no others and the budget covers their inputs.
