# With a short wallet, a claim that was priced out kept the coins that a large HTLC's close needed

- State: seen
- Harm: money
- Found by: a review
- Test: none. One of 1,500 sieges of [the unreleased work](../unreleased-work.md) showed it

**How it showed.** A close held a coin of 2,249 sat and never paid the going rate, although the wallet had three more. An HTLC of 2,000,000 sat expired.

**Cause.** Each replica's own version of a priced-out batch held that replica's coin. Each took the others' coins for free, so its plan counted the close as provided for, and let it take none from the batch.

**Tried.** A claim that finds no free coin may now always take those of a claim with no reservation, as far as it may hold them (`claims/src/broadcaster/orders.rs`). That mended the siege there. No test here fails without it, so it is not called fixed.

`claims_that_are_priced_out_give_their_coins_up_to_a_large_htlc` in `crates/claims/tests/chain/wallet_sieges.rs` draws such scenes, with five mempools and slow relay. Its first 40 win the HTLC with the change and without it.
