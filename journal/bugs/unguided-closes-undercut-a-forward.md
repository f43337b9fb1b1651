# With no fee data, ordered closes can cost an admitted HTLC

- State: open
- Harm: money
- Found by: a test, in 1 of 353 fresh blind sieges with ordered closes
- Test: `closes_with_no_rate_to_go_by_leave_enough_for_a_late_forward` in `crates/claims/tests/chain/insured.rs`

**How it shows.** In seed 8001130 no node has estimates or `getblockstats`, forty closes are ordered, and blocks ask exactly the insured 75 sat/vB. Two HTLCs are won. A forward of 194,201 sat, which expires later, is left coins worth 48,000 sat and needs 59,000.
The seed was won before [the ledger kept the insurance](../kept-insurance.md), when seed 903258 was lost. The two designs were not compared over many seeds.

**Cause.** Not traced. The ordered closes left coins worth about 132,000 sat, where the three HTLCs needed 139,000 with no margin. They are still granted fees from a sum that is valued at the estimate, and their change is worthless at the insured rate.

**Tried.** Nothing for this seed.

**Next.** While blind, charge a close the whole of any coin whose change would be worthless.

**Until it is mended,** let every replica's Bitcoin node answer `getblockstats`.
