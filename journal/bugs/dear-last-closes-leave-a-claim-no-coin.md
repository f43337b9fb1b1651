# After an outage that leaves three blocks and one fee coin, one HTLC of many can expire while the wallet could pay

- State: seen
- Harm: money
- Found by: the developers
- Test: none

**How it showed.** Once in eight plays of [the first split's scene](first-split-still-loses-a-race.md) on real processes, on a busy machine: 16 HTLCs of 1,000,000 sat, one coin of 700,000 sat, and 20 sat/vB. All 16 closes confirmed, and 15 claims. 223,272 sat were left.

**Cause.** Not known. Some closes paid 34,978 sat where others paid 16,846. One claim then paid half as much again as the others, as if it had two coins, and another found none.

**Left to try.** Playing it on the virtual clock with slow replicas, to see why those closes paid double. No fix has been tried.
