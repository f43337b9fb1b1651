# With one fee coin, a close that a spike priced out can cost an HTLC of under about 35,000 sat after fees fall

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `an_htlc_that_is_worth_less_than_a_stuck_close_offers_is_admitted_only_beside_a_free_coin` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** After a fall from 300 to 20 sat/vB, 50,000 sat expired beside a coin of 700,000 sat. Without the spike it is won.

**Cause.** It is the rest of [a regression](lone-coin-locked-after-a-fall.md). Taking the coin from a stuck close takes a fee of up to 23,050 sat, and a close could pay only 40% of its HTLCs beyond the going rate.

**Mended.** To take a stuck claim's coins, a claim now pays whatever leaves it a gain. `a_small_htlc_gets_the_only_coin_after_a_fall` wins 35,000 sat and more.

**What is left.** An HTLC that is worth less than that fee and its own later transactions. Without the spike it gains at most about 13,000 sat at 20 sat/vB.

- Splitting the coin before the priced-out close bids takes 141 vB, which is 42,300 sat in that spike and 21,150 at 150 sat/vB. That is paid each time, whether or not such an HTLC comes.
- Any bid that waits in the mempool has to be outbid. With none, [such closes miss their cheap blocks](lone-coin-misses-cheap-blocks.md), which lost 90,000 sat and more.

**Fix.** Once the bid is out, nothing wins such an HTLC, so it must not be taken on.

- The node asks before it settles a payment, and while stuck claims hold every coin, an HTLC is admitted only if it is worth 2.2 times the least of their fees. That pays for the replacement, the claim and the sweep at any rate at which the replacement costs more than a close.
- An HTLC that was admitted earlier has a coin of its own, since [coins follow obligations](../insured-rate.md).

**Cost.** Such a wallet declines smaller HTLCs until its close confirms, or a top-up does. Declining all of them was tried, and brought back [an earlier bug](priced-out-closes-stop-forwards.md). A node that does not ask loses the HTLC as before.
