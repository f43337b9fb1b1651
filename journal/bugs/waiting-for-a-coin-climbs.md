# Closes that waited for a fee coin climbed as if they were pinned, and used up the wallet before any HTLC was claimed

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `closes_that_wait_for_a_fee_coin_do_not_climb` in `crates/claims/tests/chain/climbs/starved.rs`

**How it showed.** At a steady 10 sat/vB, four coins served 32 closes. Their fees rose from 5,001 to 207,594 sat, and all 32 HTLCs were lost. Release 0.3.0 does the same.

**Cause.** A commitment without a coin goes out alone. Each block that left it there counted as a miss, though it had never made its bid.

**Fix.** It misses no block while it needs a coin and has been dealt none (`claims/src/broadcaster/pending.rs`).

**Cost.** If it is really pinned, its climb begins only once it has a coin.
