# A revoked HTLC that the cheater cannot spend is held up by one that it can

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges
- Test: `an_htlc_that_the_cheater_cannot_spend_is_not_held_up_by_one_that_it_can` in `crates/claims/tests/chain/resending.rs`, and `a_revoked_htlc_that_cannot_pay_for_a_transaction_is_taken_after_its_batch_is_divided` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** Both kinds were evicted together again and again. A small output was left over when its batch was voided.

**Cause.** Batches were divided by position alone (`claims/src/resolver/batches.rs`).

**Fix.** The two kinds part at the first attack. Where no even share could replace a batch, its richest output leaves alone. Small outputs go with our balance.
