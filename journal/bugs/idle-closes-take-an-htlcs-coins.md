# Late closes of idle channels took every fee coin, and an HTLC was lost

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `late_closes_without_htlcs_leave_an_htlc_its_coin` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** Four coins served 80 ordered closes. A channel that fell due a block later waited for all of them, and its HTLC of 5,000,000 sat was lost. Release 0.3.0 does the same.

**Cause.** Coins went by deadline alone, so a close that was late and had nothing to lose stayed first.

**Fix.** A late commitment with no HTLC of ours gets its coin after the claims whose HTLCs are due within 18 blocks (`claims/src/broadcaster/plan.rs`). Bids still go by deadline.

**Cost.** With too few coins, such a close also waits for closes that were ordered after it.
