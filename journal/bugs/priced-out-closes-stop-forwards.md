# Frozen channels that were not worth closing counted against the fee wallet for good

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `the_htlcs_of_a_close_that_is_not_worth_its_fee_lapse` in `crates/claims/tests/chain/books.rs`

**How it showed.** Five such channels had HTLCs of 400 sat. 300 blocks after those expired, every forward was still refused.

**Cause.** HTLCs lapsed only after a confirmed close, or without a funding.

**Fix.** They lapse on any frozen channel that has none worth claiming.

**Cost.** None.
