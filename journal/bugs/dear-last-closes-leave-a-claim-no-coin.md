# After an outage that leaves three blocks and one fee coin, one HTLC of many can expire while the wallet could pay

- State: fixed
- Harm: money
- Found by: the developers
- Test: `a_replica_that_hears_of_a_child_before_the_split_of_its_coin_does_not_double_it` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** Once in eight plays of [the first split's scene](first-split-still-loses-a-race.md) on real processes, on a busy machine: 16 HTLCs of 1,000,000 sat, one coin of 700,000 sat, and 20 sat/vB. All 16 closes confirmed, and 15 claims. 223,272 sat were left.

With slow replicas on the virtual clock, 20 of 150 plays did the same.

**Cause.** The first replica to read the split's block told the others of its children. One that had yet to read that block did not know their coins, so it kept their rate and dropped the height of their bid. The block then seemed to have passed them over, as a pin does, and it doubled them. Their change was too small for the claims.

**Fix.** Such a message sets no rate. None of the 150 plays loses an HTLC. An HTLC that comes before the outage also has [its coin split in good time](../insured-rate.md).
