# After fees fell, a priced-out close kept the only fee coin, and another HTLC was lost

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_close_that_was_priced_out_in_a_spike_gives_the_only_coin_up_after_a_fall` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** At 300 sat/vB a close with 201 HTLCs offered 135,581 sat. At 50 sat/vB it was still stuck, and another channel's 100,000 sat expired beside 700,000 sat.

**Cause.** [An earlier fix](lone-coin-misses-cheap-blocks.md) let it pay what a close cost at that moment. A fee in the mempool does not fall with the rate.

**Fix.** The bulkier the claim, the less it may pay from such a coin. At any rate that leaves it stuck, replacing it then adds at most 23,050 sat to a close.

**Cost.** A bulky close on the last coins catches only cheaper blocks. [An HTLC with less than that to spare](lone-coin-is-too-dear-for-a-small-htlc.md) is not admitted meanwhile.
