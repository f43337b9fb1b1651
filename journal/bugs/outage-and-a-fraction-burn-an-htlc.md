# After an outage of three replicas, a rise in fees that blocks' rates did not show made a claim pay up to 85% of its HTLC

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `blocks_that_are_dearer_by_a_fraction_without_a_majority_are_no_pin`, `a_rise_by_a_fraction_that_the_estimates_miss_without_a_majority_is_no_pin` and `blocks_of_unknown_rate_that_pass_without_a_majority_are_no_pin` in `crates/claims/tests/chain/climbs/outages.rs`

**How it showed.** A timeout waited at 2.2 sat/vB while 17 blocks asked 2.9. When the majority was back it paid 4,275,000 of 5,000,000 sat. It also overpaid where nodes gave no block rates.

**Cause.** Nodes round a block's rates down. The blocks read as 2, so each passed for a hidden pin, although no higher bid could be made.

**Fix.** Such misses are set aside (`claims/src/broadcaster/untested.rs`). They all count once a block has passed over one higher bid, or once an HTLC has no block to spare. A claim that paid under the going rate may use two blocks of its margin first. An outage that ends later [still burns the HTLC](long-outage-burns-an-htlc.md).

**Cost.** A claim that really is pinned wins one block later, and may pay twice as much for that. If the majority is lost again before that block, [the pin can win the HTLC](set-aside-misses-help-a-pin.md).

**Tried first.** Rounding the claim's rate down too, or counting only bids that were made, lost the last block to a real pin (`a_pin_that_outlasts_an_outage_is_outbid_at_once`).

**Since then.** The [price rule](../price.md) has replaced this fix, and its test still holds.
