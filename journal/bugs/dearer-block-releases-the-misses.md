# After a long outage, one block that simply asks more can make a claim pay 85% of its HTLC

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_block_that_openly_asks_more_after_an_outage_is_no_pin` in `crates/claims/tests/chain/climbs/outages.rs`

**How it showed.** Three replicas were down for 16 blocks that asked 2.9 sat/vB, while a timeout waited at 2. The next block asked 20, and said so. The timeout then paid 4,275,000 of 5,000,000 sat, with no pin. A rise to 5 did no harm.

**Cause.** Any miss with a majority passes for a test of the higher bid, even if the block's own rate explains it. So every miss that was [set aside](outage-and-a-fraction-burn-an-htlc.md) counts.

**Tried.** Before misses were set aside, the same scene paid 2,275,521 sat. That fix stays, since without it the outage alone burns as much. Keeping the misses aside while a claim pays no more than the block asked has not been tried.

**Fix.** Under the [price rule](../price.md), a block that asked more than the claim paid is only followed, however long the claim has waited.
