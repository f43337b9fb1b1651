# With no fee data, a forward could be lost beside the insurance that was kept for it

- State: fixed
- Harm: money
- Found by: a test, in 1 of 353 fresh blind sieges with ordered closes
- Test: `a_late_forward_may_spend_insurance_that_falls_short_of_a_whole_step` in `crates/claims/tests/chain/insured.rs`

**How it showed.** In seed 8001130 no node has estimates or `getblockstats`, forty closes are ordered, and blocks ask exactly the insured 75 sat/vB. Two HTLCs were won. The close for a forward of 194,201 sat stayed at 47,045 sat, about 67 sat/vB, until the forward was lost.

**Cause.** The ordered closes were suspected, but they had left the whole insurance. [The ledger](../kept-insurance.md) kept 122,367 sat for this forward, and raised its reservation by whole steps. The last step, which pays for the inputs of small coins, cost about 100 sat more than that, since the commitment's own fee does not grow with the rate.
So the reservation stayed at 72,614 sat, and nobody could spend the other 49,753. The close had four coins, and their inputs took it past its part.

**Fix.** What is too little for a whole step raises the HTLC with the lowest rate as far as it goes. That money was in no reservation and no surplus, so no other grant shrinks.

**Not changed.** A blind claim keeps the coins that it took at a low bid, even once they cost more than they bring. This close had two such.
