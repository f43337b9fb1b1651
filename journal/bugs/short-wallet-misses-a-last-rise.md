# With two blocks left and a short fee wallet, a small rise in fees can lose every HTLC

- State: open
- Harm: money
- Found by: the developers
- Test: `closes_in_their_last_chance_keep_nine_tenths_of_what_a_short_wallet_could` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** 20 closes bid at 280 sat/vB from 38 coins, and the next two blocks ask more. With coins of 155,000 sat and 314 sat/vB, all 20 HTLCs expire and 4,623,461 sat are left. HTLCs won:

| coin | 280 sat/vB | 295 | 305 | 314 |
| --- | --- | --- | --- | --- |
| 140,000 | 19 | 0 | 0 | 0 |
| 150,000 | 18 | 10 | 10 | 0 |
| 155,000 | 18 | 14 | 0 | 0 |
| 160,000 | 18 | 18 | 4 | 0 |
| 165,000 | 18 | 18 | 18 | 18 |

**Cause.** Each close bids 141,706 to 146,937 sat from one coin, so all miss the same block. The rise takes 156,500 sat, and so a second coin, whose change would then pay for the claim.

**Left to try.** Giving a close in its last chance the spare coin of its claim at once, and bidding what both allow. No fix has been tried.
