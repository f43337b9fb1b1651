# In a fee wallet with no cover for distant HTLCs, a twentieth of a mass close is late if the estimates are far too high

- State: open
- Harm: stops
- Found by: the audit on 8 cores
- Test: `closes_that_go_by_a_stale_estimate_are_in_time_beside_far_htlcs` in `crates/claims/tests/chain/loans.rs`

**How it showed.** Of 14,011 closes, 3,100 to 4,600 were late. With no fault and no want of CPU, 3,530 of 10,000 were, and 505 still are. They wait until fees fall or the wallet is topped up, and the alarms ask for that.

**Cause.** The wallet has the 14.08 BTC that is recommended with no HTLC pending, and the channels hold 78,000 that expire in 1,000 blocks. The ledger sets 5 to 7 BTC aside for those, however far off they are.
A close without HTLCs had only the rest, and [its whole coin counted against that](../held-change.md) until it confirmed. With the cover for those HTLCs that `status` recommends, no close is late.

**Tried.** Ordered closes now hold distant HTLCs' coins, and spend their margin (`claims/src/plan/ledger/loans.rs`). All 10,000 are in time after a jump to 50 sat/vB, and in a rise to 80.
Under the audit's fees they bid by an estimate of 120 while blocks ask 50, and so spend 8.84 BTC. The 5.24 that are left stay with the HTLCs. [The journal](../late-closes.md#the-remedy) says why those are not lent.

**Left to try.** Bidding by the last block, and not by a higher estimate, while the wallet is short and blocks are to spare.
