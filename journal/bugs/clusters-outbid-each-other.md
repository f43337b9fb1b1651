# Clusters on one chain outbid each other

- State: fixed
- Harm: money
- Found by: a review
- Test: `two_clusters_close_ten_thousand_channels_in_time_without_outbidding_each_other` in `crates/claims/tests/chain/siblings.rs`

**How it showed.** 10,000 closes cost one cluster 3.8 BTC. Divided between two they cost 24.8, and about 1,500 were late.

**Cause.** Each planned as if the blocks were its own, and took the other's bids for the market.

**Fix.** They are [siblings](../siblings.md).
