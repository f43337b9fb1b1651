# A short wallet of one coin went on many small HTLCs while dearer ones expired

- State: fixed
- Harm: money
- Found by: the developers
- Test: `many_small_htlcs_leave_the_only_coin_enough_for_three_dearer_ones` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** At a flat 150 sat/vB, with 700,000 sat, one channel owed 30 HTLCs of 50,000 sat, and three owed 180,000 sat each. The three expired, and 671,167 sat of fees won 650,000.

**Cause.** The ledger compared its plans by the HTLCs' value alone. So 16 small ones, with 800,000 sat and a gain of 129,000, beat 540,000 sat with a gain of 186,000.

**Fix.** Plans are compared by their gain after fees.

**Cost.** None.
