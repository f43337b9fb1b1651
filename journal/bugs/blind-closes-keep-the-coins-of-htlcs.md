# If no node said what blocks took and the estimates were stale, ordered closes kept the coins that admitted HTLCs needed

- State: fixed
- Harm: money
- Found by: a test
- Test: `blind_closes_that_blocks_leave_out_give_their_coins_to_htlcs` in `crates/claims/tests/chain/insured.rs`

**How it showed.** A tester added 40 ordered closes to [the blind sieges](blind-climbs-lose-insured-htlcs.md). Of 63, 18 lost HTLCs at or under the insured rate, some with most of the wallet unspent. [The ceiling](blind-claims-can-outspend-their-insurance.md) made no difference.

**Cause.** The plan counts coins at the estimate.

- A close without HTLCs stops climbing at 12 times the estimate plus 50 sat/vB. It did not seem priced out, so it kept its coin in a bid that no block took.
- A claim waited for a split that had stopped at the same rate.
- A split for the closes made coins of about 1,000 sat. A claim took dozens, and each cost more than it brought.

**Fix,** only while blocks tell nothing (`make_order` in `crates/claims/src/broadcaster/orders.rs`). A close without HTLCs that a block has left out gives its coins to a claim at risk. Once that claim bids the insured rate, it takes them even if a split is on its way. It takes no coin that cannot pay for its input at its bid, counted up to the insured rate.

| design | sieges that lose |
| --- | --- |
| as it was | 18 of 63 |
| the closes give way | 2 of the first 6 that had lost |
| also no free coin under its input's fee, and further inputs counted at the bid | 6 of 63 |
| the fix, with inputs counted at the whole bid | 1 of the same 63 |
| the fix | none of 42 fresh ones |

**What remained.** [The closes could still leave only crumbs](blind-closes-leave-htlcs-crumbs.md).
