# Where nodes gave no block rates, a close that had only a worn coin paid 38% of its HTLC after a top-up

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_close_whose_coin_is_too_small_for_the_estimate_does_not_climb_blind` in `crates/claims/tests/chain/climbs/starved.rs`

**How it showed.** The only coin had 2,500 sat, the estimate was a correct 10 sat/vB, and no node answered `getblockstats`. After ten blocks and a deposit, the wallet paid 1,905,348 sat for an HTLC of 5,000,000.

**Cause.** [The earlier fix](top-up-burns-a-starved-close.md) excused a block only if it was known to have asked more than the claim paid.

**Fix.** While a claim's coins cannot pay the going rate, a block of unknown rate is no miss either (`claims/src/broadcaster/attempts.rs`).

**Cost.** If the estimate is also too low, or the close is pinned, its climb begins only with the top-up, as it does after an empty wallet. That [loses an HTLC after a very late top-up](blind-top-up-climbs-too-late.md).
