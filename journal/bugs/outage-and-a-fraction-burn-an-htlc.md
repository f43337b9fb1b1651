# After an outage of three replicas, a rise in fees that blocks' rates do not show makes a claim pay up to 85% of its HTLC

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `blocks_that_are_dearer_by_a_fraction_without_a_majority_are_no_pin` and `blocks_of_unknown_rate_that_pass_without_a_majority_are_no_pin` in `crates/claims/tests/chain/climbs.rs`

**How it showed.** A timeout waited at 2.2 sat/vB while 17 blocks asked 2.9. When the majority was back it paid 4,275,000 of 5,000,000 sat. It also overpays where nodes give no block rates and, by the code, where a block's cheapest tenth is parents.

**Cause.** Nodes round a block's rates down. The blocks read as 2, so each passed for a hidden pin, although no higher bid could be made.

**Tried.** The claim's rate was rounded down too. That mended the first test, but a claim at 4 sat/vB that really was pinned no longer won the first block after the outage (`a_pin_that_outlasts_an_outage_is_outbid_at_once`). Near its expiry that loses the whole HTLC. Counting only bids that were made has the same cost. Not tried: keeping such misses aside until one higher bid has been passed over, or the HTLC has no block to spare.
