# In a fee wallet with no cover for distant HTLCs, a third of a mass close was late

- State: fixed
- Harm: stops
- Found by: the audit on 8 cores
- Test: `closes_that_go_by_a_stale_estimate_are_in_time_beside_far_htlcs` in `crates/claims/tests/chain/loans.rs`

**How it showed.** Of 14,011 closes, 3,100 to 4,600 were late. With no fault and no want of CPU, 3,530 of 10,000 were. They waited until fees fell or the wallet was topped up.

**Cause.** The wallet has the 14.08 BTC that is recommended with no HTLC pending, and the channels hold 78,000 that expire in 1,000 blocks. The ledger sets 5 to 7 BTC aside for those, however far off they are.
A close without HTLCs had only the rest, and [its whole coin counted against that](../held-change.md) until it confirmed. With the cover for those HTLCs that `status` recommends, no close is late.

**Fix.** It has four parts, and [the journal](../late-closes.md#the-remedy) has the figures.

- Ordered closes hold distant HTLCs' coins, and spend their margin (`claims/src/plan/ledger/loans.rs`).
- Premiums go by what the ledger has left. Their own sum left out the incoming closes, which were nearly all that it reserved, and the ordered closes whose HTLCs are too small for a reservation.
- With a tight wallet and a block to spare, an ordered close bids by the last block if that asked less than an older estimate.
- A last bid at the last rate that a block showed has the least premium too.

**Cost.** A tight wallet insures its closes less against a rise, and a cheap block that was a fluke costs them a spare one.
