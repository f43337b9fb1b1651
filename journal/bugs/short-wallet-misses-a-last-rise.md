# With two blocks left and a short fee wallet, a small rise in fees lost every HTLC

- State: fixed
- Harm: money
- Found by: the developers
- Test: `closes_in_their_last_chance_keep_nine_tenths_of_what_a_short_wallet_could` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** 20 closes bid at 280 sat/vB from 38 coins of 155,000 sat, and the next two blocks asked 314. All 20 HTLCs expired, and 4,623,461 sat were left.

**Cause.** A tight wallet shrank each premium to 4%, so each close paid from one coin, and all missed the same block. A second coin would have paid for the rise, and its change for the claim.

**Fix.** [Both blocks are rehearsed](../last-blocks.md) at a number of premiums, and the best is bid.

**Cost.** Unless all can be won with a margin of 6%, up to a thirteenth of the HTLCs' value may be given up to insure the rest. A rise beyond the margin that the coins allow still loses them.
