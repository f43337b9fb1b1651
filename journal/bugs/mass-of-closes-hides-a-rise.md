# While closes fill half of each block, a rise in fees that the estimates miss makes a penalty late

- State: fixed
- Harm: late penalty
- Found by: a developer, while mending `peers-commitments-hide-a-rise`
- Test: `a_mass_of_small_commitments_hides_no_rise_from_a_penalty` in `crates/claims/tests/chain/climbs/bulk.rs`

**How it showed.** Fees rose to 10 sat/vB and the estimates lagged. Each block had about 760 of the peer's commitments with ten HTLCs, and the penalty was in none of three. A cheater needs over 700 channels for each block.

**Cause.** Commitments of that size count as ours, and a block that is half ours is not read for its rate.

**Tried.** Such a block was counted as a miss for penalties. The test still failed, and a climb stops at four times the last rate that was read. Climbing as if blind would overpay for each penalty in an honest mass close. Reading every commitment without a child as the market's would have such a close follow the rate that it was signed at.

**Fix.** A penalty bids 667 sat/vB in its third block, within 0.8% of what it takes, whatever the blocks before have shown.

**Cost.** A hidden pin can make it pay that.
