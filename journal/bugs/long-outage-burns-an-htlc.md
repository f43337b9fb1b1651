# A claim that is overdue when an outage or a catch-up ends may pay 85% of its HTLC, although nothing pins it

- State: fixed
- Harm: money
- Found by: a developer, while mending `outage-and-a-fraction-burn-an-htlc`
- Test: `blocks_that_are_dearer_by_a_fraction_until_a_claim_is_overdue_are_no_pin` in `crates/claims/tests/chain/climbs/outages.rs`, and `old_blocks_that_come_without_headers_until_a_claim_is_overdue_raise_no_fee` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** Three replicas were down until 19 blocks after an offered HTLC's expiry, while blocks went from 2 to 2.9 sat/vB. The timeout then paid 4,275,000 of 5,000,000 sat. Nodes that catch up to that height without headers ahead do the same. If the estimates miss the rise too, 17 blocks are enough.

**Cause.** Those blocks look the same as a hidden pin, and no block is left to find out with a slightly higher bid.

**Tried.** [Setting the misses aside](outage-and-a-fraction-burn-an-htlc.md) mends shorter outages. Doing so for longer could lose the whole HTLC to a real pin.

**Fix.** The [price rule](../price.md) rounds a block's rate up, so a rise by a fraction explains a miss, and an old block tests no bid. The HTLC is also due by its node's own `cltv_expiry_delta`. The tests pass at 36.
