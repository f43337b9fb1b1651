# Pinned claims were dealt every fee coin and used none, so an HTLC on another channel was lost beside a full wallet

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records
- Test: `claims_that_cannot_outbid_their_pins_leave_the_coins_to_others` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** A peer pinned one HTLC of 15,000 sat for each fee coin, with more than our budget for it. The close for an HTLC of 2,000,000 sat on another channel then got no coin in 18 blocks, and its payer took it. Release 0.3.0 does the same.

**Cause.** Coins were dealt by deadline to every claim that would need one, also if no fee could get it into the mempool.

**Fix.** A claim that cannot outbid its rival is dealt coins last (`claims/src/broadcaster/plan.rs`). It has its place back as soon as it can. Closes that a full cluster pins took [a further fix](pinned-closes-keep-every-coin.md).
