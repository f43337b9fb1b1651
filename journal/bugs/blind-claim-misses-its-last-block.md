# If no node says what blocks took, an outage that leaves two blocks beside ordered closes could lose an admitted HTLC

- State: fixed
- Harm: money
- Found by: a test, in 2 of about 5,200 fresh blind sieges
- Test: `a_blind_claim_is_in_its_last_block_beside_ordered_closes` in `crates/claims/tests/chain/insured.rs`

**How it showed.** In seed 903258 the estimates stay at 2 sat/vB, forty closes are ordered, and fees rise to exactly the insured 200. An outage leaves two blocks. Two commitments with HTLCs confirm in the first, but the claim of an HTLC of 408,902 sat is not in the second.
Seed 923095, with ordered closes, padding and no estimates, loses one of 711,901 sat. That may have another cause.

**Cause.** The ledger reserved at the estimate, and the rest of the insurance was a cushion in the surplus that each spender had to remember. Four rules each mended one spender: [a ceiling](blind-claims-can-outspend-their-insurance.md), [taking the closes' coins](blind-closes-keep-the-coins-of-htlcs.md), [counting the insurance in coins](blind-closes-leave-htlcs-crumbs.md) and [holding the closes back](unguided-closes-leave-too-little.md). Which spender lost this seed was not traced.

**Fix.** While blocks tell nothing, [the ledger reserves the insurance](../kept-insurance.md), so no surplus contains it.
