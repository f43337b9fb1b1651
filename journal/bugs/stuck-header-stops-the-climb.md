# A header that stayed ahead stopped every climb, so penalties were late

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `a_penalty_climbs_while_a_header_stays_ahead` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** Fees jumped to 100 sat/vB, the estimates lagged, and the nodes gave no block rates. Each had a header whose block never came. None of 12 cheats was punished in 6 blocks. No release has it.

**Cause.** The fix for `replayed-blocks-count-as-misses` took every block for old while the best header was unchanged.

**Fix.** Such a block is old only if it comes within a minute of the last (`claims/src/broadcaster/attempts.rs`).

**Cost.** A node that takes over a minute for each old block makes claims climb. Under a stuck header, a new block that comes within a minute is still no miss.
