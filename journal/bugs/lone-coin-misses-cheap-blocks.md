# With one fee coin, a close that is priced out misses a cheap block, and its HTLC expires

- State: open
- Harm: money
- Found by: a tester of the fee wallet
- Test: `with_one_coin_a_priced_out_close_catches_a_cheap_block` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** At 150 sat/vB with one cheap block, an HTLC of 90,000 sat expired. 0.5.0 wins it.

**Cause.** Such a close [may hold half of the wallet](../holding-caps.md). The only coin is more, so it offers nothing.

**Not yet tried.** Let it hold the coin while nothing else is reserved, or split that coin ahead of need.
