# HTLCs that expire in a week leave a third of a mass close unpaid, with half of the fee wallet unspent

- State: fixed
- Harm: stops
- Found by: the audit on 8 cores
- Test: `far_htlcs_leave_the_promised_closes_their_fees` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** Of 14,011 closes, 3,100 to 4,600 were late. With no fault and no want of CPU, 3,530 of 10,000 are. They wait until fees fall or the wallet is topped up, and the alarms ask for that.

**Cause.** The wallet has the 14.08 BTC that is recommended with no HTLC pending, and the channels hold 78,000 that expire in 1,000 blocks. The ledger sets 5 to 7 BTC aside for those, however far off they are.
A close without HTLCs has only the rest, and [its whole coin counts against that](../held-change.md) until it confirms. With the cover for those HTLCs that `status` recommends, no close is late.

**Fix.** An open channel's HTLCs that have over a day left are reserved for only at rates at which they bring twice their cost (`claims/src/plan/exposure.rs`). None of the 10,000 is then late.

**Cost.** With no top-up, closes may spend what such small HTLCs need. [The journal](../late-closes.md#the-remedy) has the bound and the other designs.
