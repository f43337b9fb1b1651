# A hidden pin can win an HTLC between two long outages, or make it cost 85% if blocks come seconds apart and clocks are fast

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_pin_is_outbid_between_two_outages_although_no_block_comes` in `crates/claims/tests/chain/climbs/outages.rs`, and `a_clock_that_is_fast_does_not_make_a_pin_dearer_to_beat` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** We had offered 5,000,000 sat, and the peer pinned it at the miner for 135,000.

- Three replicas were down for 14 blocks, back for 20 s in which no block came, and down again until the payer's refund. The claim offered 2,124 sat in that window, and the peer took the HTLC.
- Blocks came seconds apart and were dated 3 minutes back, as they seem to clocks that are fast. The bid stayed low for 18 blocks, and then paid 4,275,000 sat where 141,155 would do. With every third block taking over a minute it paid 143,295.

**Cause.** [Setting misses aside](outage-and-a-fraction-burn-an-htlc.md) brought both in. An outage's misses wait for one more block with a majority. A [catch-up](replay-without-headers-burns-an-htlc.md) lasts while blocks are under a minute apart, and none of its blocks tests a bid.

**Why that fix stays.** Without it, one outage or catch-up costs 85% of an HTLC with no attacker. These two take a hidden pin, and also a second long outage or an unbroken run of quick blocks.

**Tried.** No change was made. Bids also rise during a true catch-up, so taking a raised bid there for a tested one would bring back the older bug.

**Fix.** The [price rule](../price.md) sets nothing aside, and reads no clock. A claim on HTLCs opens above the next whole sat/vB, so one block that leaves it out shows the pin, and the bid goes by all the blocks since its first.
