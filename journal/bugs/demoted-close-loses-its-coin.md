# With a short fee wallet, a pinned close loses its coin to closes without HTLCs, and loses its HTLC although the pin ends

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `idle_closes_leave_a_coin_for_a_close_whose_pin_ends` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** The wallet had two coins, and blocks asked 70 sat/vB. The payer of a forward of 2,000,000 sat pinned its commitment with a full cluster that offered 900,000 sat. Closes of 20 channels without HTLCs spent the wallet to under 20,000 sat. The pin ended 9 blocks before the expiry, but the close had no coin, and the payer took the HTLC. With no pin, or one that ended 3 blocks sooner, it was won.

**Cause.** [The fix for pinned closes](pinned-closes-keep-every-coin.md) marks such a close as outbid. That is the first key of `rank_for_coins`, so it goes behind even the closes that have no HTLC.

**Fix.** With [the ledger](../fee-wallet-ledger.md), a pinned close gives up its coin and keeps its reservation.
