# With a short wallet, a claim that was priced out kept the coins that a large HTLC's close needed

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_close_takes_the_coin_of_a_claim_that_is_priced_out` in `testing/sim/tests/seeds.rs`

**How it showed.** In one of 1,500 sieges, a close held a coin of 2,249 sat and never paid the going rate. The wallet had three more, of 194,000 sat in all. The alarm for fee coins was raised, and an HTLC of 2,000,000 sat was still unclaimed at its expiry.

**Cause.** A batch of small HTLCs was priced out, and each replica's own version of it held that replica's coin. Each took the others' coins for free, so its plan counted the close as provided for, and `Holding::may_take_from` let it take none from the batch.

**Fix.** A claim that finds no free coin may always take those of a claim with no reservation, as far as it may hold them (`claims/src/broadcaster/orders.rs`).
