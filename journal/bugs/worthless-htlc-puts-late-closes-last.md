# One HTLC that was not worth its fee put late closes behind all leisurely ones

- State: fixed
- Harm: minor
- Found by: an independent tester of clients' records
- Test: `late_closes_do_not_give_way_to_an_htlc_that_is_not_worth_its_fee` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** With three coins at 50 sat/vB, a closed channel had an HTLC of 3,000 sat. Six closes that had 2 blocks took 11 or 12, behind 24 that had 100.

**Cause.** [A late idle close gave way](late-idle-closes-drain-wallet.md) to every claim with an HTLC, also to one that gets its coin last and may wait for years. No release has that.

**Fix.** It gives no way to a claim on under 100,000 sat that waits for lower fees (`claims/src/broadcaster/plan.rs`). It still does to any other, since that may save money.
