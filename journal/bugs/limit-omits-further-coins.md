# At extreme fee rates a commitment with HTLCs cannot pay the going rate

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `a_commitment_with_an_htlc_pays_the_going_rate_however_many_coins_that_takes` in `crates/claims/tests/chain/fees.rs`

**How it showed.** At a floor of 1,700 sat/vB, a commitment with an HTLC of 5,000,000 sat was not sent.

**Cause.** Its limit did not cover the inputs of the many coins that it needed (`claims/src/plan/budget.rs`).

**Fix.** It does, up to what its HTLCs are worth.
