# For a while before any release, a cheater's many small HTLCs let a cheap pin hold up a large one for good

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `htlcs_that_the_first_block_took_leave_the_whole_allowance_against_a_pin` in `crates/claims/tests/chain/pins.rs`, and `small_htlcs_that_stay_unspent_do_not_thin_out_what_a_large_one_has_against_a_pin` in `crates/claims/tests/chain/pins.rs`, and `a_pin_that_holds_up_a_revoked_htlc_for_a_day_is_worth_a_hundredth_of_it` in `crates/claims/tests/chain/pins.rs`

**How it showed.** Beside 400 small HTLCs, a pin of 0.25% of the channel held an HTLC of 9,000,000 sat. It was reported as lost at the end of the cheater's delay. It is only late, since that delay starts again with the cheater's HTLC transaction, which `a_revoked_htlc_that_outlasts_the_cheaters_delay_is_still_taken` shows.

**Cause.** 84bbdb3 shared the allowance against pins among all of a commitment's HTLCs, the smallest first, even those that had been taken. It also dropped the rule that a penalty pays 1% against a pin once it is 144 blocks late.

**Fix.** HTLCs that went in the first block get no share, and half of the allowance goes by value (`claims/src/resolver/pins.rs`). The rule for 144 blocks is back.

**Cost.** A small HTLC that is held up beside a large one may have less than before. After 144 blocks, pins can take 1% of their HTLCs.
