# If no node had an estimate or said what blocks took, ordered closes could leave too little for an admitted HTLC

- State: fixed
- Harm: money
- Found by: a test, in 2 of 2,877 fresh blind sieges
- Test: `closes_with_no_rate_to_go_by_leave_enough_for_the_last_htlc` in `crates/claims/tests/chain/insured.rs`

**How it showed.** In seed 905074, ordered closes climbed with nothing to go by, and paid 500 sat/vB in a market of 100. Fees then rose to 180, under the insured 200, and an HTLC of 681,500 sat found no coins.

**Cause.** Admission leaves a close the insured rate, but only claims with HTLCs had [a ceiling](blind-claims-can-outspend-their-insurance.md). The closes left change of 18,470 sat, of which an input takes two thirds at that rate.

**Fix.** While blocks tell nothing and an HTLC is insured, a close without HTLCs tries the insured rate before any higher one.

**The price,** from a second reader who ran nothing. In a blind market above that rate, such a close can miss its deadline by a block or more, even beside a rich wallet. It has no HTLC to lose.
The hold returns whenever the last block says nothing of its bid. The reader could not rule out that a dearer rival, which it never outbids, keeps it held. No tester has tried this rule.
