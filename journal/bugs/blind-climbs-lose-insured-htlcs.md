# If no node says what blocks took and the estimates are stale, a rise within the insured rate can lose admitted HTLCs

- State: open
- Harm: money
- Found by: a review
- Test: `nor_does_a_rise_that_neither_blocks_nor_estimates_tell_of` in `crates/claims/tests/chain/insured.rs`

**How it shows.** No node answers `getblockstats`, and the estimates stay at 2 sat/vB while fees rise to the insured rate or less. The wallet has admitted all that it can, and every peer is silent.
Of the first 23 such sieges, 7 lost HTLCs that were worth their fee, at 75, 200 and 500 sat/vB. `the_same_over_many_blind_sieges` searches for more.

**Cause.** Only each claim's own climb looks for the rate, while all else goes by the estimate.

- Climbs overshoot. At 200 sat/vB, HTLC claims paid up to 870, and admission allows for 250.
- Climbs may spend the surplus, which is counted at the estimate. So the first HTLCs spend what later ones are insured with.
- A close pays at most 40% of its HTLCs beyond the going rate. If the estimate is the going rate, a close for one HTLC of 341,000 sat never reaches 200 sat/vB.

**Until it is mended,** let every replica's Bitcoin node answer `getblockstats`.
