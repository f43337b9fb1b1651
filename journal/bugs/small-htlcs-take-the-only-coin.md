# A short wallet of one coin can go on many small HTLCs while dearer ones expire

- State: open
- Harm: money
- Found by: the developers
- Test: `many_small_htlcs_leave_the_only_coin_enough_for_three_dearer_ones` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** At a flat 150 sat/vB, with 700,000 sat, one channel owes 30 HTLCs of 50,000 sat, and three owe 180,000 sat each within 12 blocks. The three would gain about 190,000 sat. They expire, and 671,167 sat of fees win 650,000.

**Cause.** The bulky close takes the coin first and pays 260,258 sat. A split for the three then costs 40,618 sat, and its pieces go to the small HTLCs. Why the ledger lets that close go first has not been traced. If the three come five blocks later, the wallet is rightly spent by then.

**Left to try.** Ranking a channel by the HTLCs that the wallet can pay for, and plans by their gain after fees. No fix has been tried.
