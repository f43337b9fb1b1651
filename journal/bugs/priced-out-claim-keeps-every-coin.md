# With a short wallet, a claim that was priced out kept the coins that a large HTLC's close needed

- State: fixed
- Harm: money
- Found by: a review
- Test: `claims_that_are_priced_out_give_their_coins_up_to_a_large_htlc` in `crates/claims/tests/chain/wallet_sieges.rs`

**How it showed.** A close held a coin of 2,249 sat and never paid the going rate, although the wallet had three more. An HTLC of 2,000,000 sat expired.

**Cause.** Each replica's own version of a priced-out batch held that replica's coin. Each took the others' coins for free, so its plan counted the close as provided for, and let it take none from the batch.

**Fix.** A claim that finds no free coin may always take those of a claim with no reservation, as far as it may hold them (`claims/src/broadcaster/orders.rs`).

The test draws such scenes, with five mempools and slow relay. Its first 40 won the HTLC with the change and without it, so the bug was listed as only seen. Seed 353 loses it without.
Seven of 500 lose it either way, since the earlier closes have offered most of the wallet before the large HTLC comes. A node that asks first is told to decline that one.
