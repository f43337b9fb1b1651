# A close that had only a worn coin paid 38% of its HTLC once the wallet was topped up

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_close_whose_coin_is_too_small_for_the_going_rate_does_not_climb` in `crates/claims/tests/chain/climbs/starved.rs`

**How it showed.** The only coin had 2,500 sat, and blocks asked 10 sat/vB. After ten blocks and a deposit, the wallet paid 1,905,348 sat for an HTLC of 5,000,000.

**Cause.** Each block counted as a miss, although the claim had never been able to make its first bid.

**Fix.** While a claim's coins cannot pay the going rate, a block that asked more than it paid is no miss (`claims/src/broadcaster/attempts.rs`). One that asked less still is, so it climbs past a hidden pin as before.
