# If no node said what blocks took and the estimates were stale, a rise within the insured rate lost admitted HTLCs

- State: fixed
- Harm: money
- Found by: a review
- Test: `nor_does_a_rise_that_neither_blocks_nor_estimates_tell_of` in `crates/claims/tests/chain/insured.rs`

**How it showed.** No node answers `getblockstats`, and the estimates stay at 2 sat/vB while fees rise to the insured rate or less. The wallet has admitted all that it can, and every peer is silent.
Of 60 such sieges, 26 lost HTLCs that were worth their fee, at 75, 200 and 500 sat/vB. `the_same_over_many_blind_sieges` searches for more, and the search after it does so with no estimates.

**Cause.** Only each claim's own climb looked for the rate, and it knew nothing of the insured one.

- Climbs overshot. At 200 sat/vB, HTLC claims paid up to 870, and admission allows for 250. So the first HTLCs spent what later ones were insured with.
- A close pays at most 40% of its HTLCs beyond the going rate. With the estimate as the going rate, a close for one HTLC of 341,000 sat never reached 200 sat/vB.
- After an outage, a claim's first bid was the estimate, even with no block to spare.

**Fix.** `crates/claims/src/plan/unseen.rs`, only while blocks tell nothing. A claim for HTLCs that cannot wait takes the insured rate for the going rate, or the highest below it at which they leave a gain.
A wallet with under four times their insurance bids no more than 3% over that rate until a block has left that out.

| design | sieges with a loss |
| --- | --- |
| none | 26 of 60 |
| raising the whole market to the insured rate after three missed blocks, for which one hidden pin would make every claim overpay | 3 of 60 |
| the same only two blocks before a deadline | 7 of 60 |
| the insured rate for each claim that is due and was left out, and the short wallet's stop | 2 of 60 |
| also with no block to spare, but only for HTLCs that are worth the whole rate | 3 of 120 |
| also up to what smaller ones are worth, and for a claim whose coins fell short of its last bid | 0 of 120 |

**The price.** In a calm market such a claim may pay the insured rate needlessly. Above that rate a short wallet's climb takes a block longer, which loses an HTLC that has none to spare.

**What remained.** Two of 128 fresh sieges still lost, until [a ceiling](blind-claims-can-outspend-their-insurance.md) replaced the short wallet's stop. With no estimates, none of 40 did.
