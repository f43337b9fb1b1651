# One overdue HTLC of 1,000 sat made a starved close pay a fifth of a large HTLC that was not due

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_small_overdue_htlc_does_not_make_a_starved_close_climb_blind` in `crates/claims/tests/chain/climbs/starved.rs`

**How it showed.** Estimates were a correct 10 sat/vB, no node gave block rates, and the only coin had 2,500 sat. A silent payer owed 1,000 sat, and 5,000,000 that expired 20 blocks later. After a deposit with 11 blocks left, the wallet paid 1,016,476 sat, against 11,878 without the small HTLC.

**Cause.** A fix for [late top-ups](blind-top-up-climbs-too-late.md) counted blocks of unknown rate as misses once any HTLC was due. The climb then spent the budget of all of them.

**Fix.** That rule is undone (`claims/src/broadcaster/attempts.rs`).

**Cost.** The bug that it mended is open again.
