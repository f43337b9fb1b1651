# The node's own payments spent what an admitted HTLC was insured with

- State: fixed
- Harm: money
- Found by: a tester
- Test: `an_admitted_payment_is_won_after_larger_payments_of_our_own_have_timed_out` in `crates/claims/tests/chain/own_claims.rs`

**How it showed.** A wallet of 2,000,000 sat admitted a payment of 500,000. Twenty payments of the node then timed out at 150 sat/vB and took the wallet, and the admitted one expired.

**Cause.** Every offer counted as a forward at risk, and a short wallet went by value. Own payments pass no admission, and lose nothing by waiting.

**Fix.** An offer with no incoming HTLC of its hash gets only what the other HTLCs are not insured with. [The ledger keeps that sum](../kept-insurance.md) out of its surplus.

**What is left.** The sum goes by the configured rate or the going rate, with a margin of a quarter. An HTLC that was admitted above 133 sat/vB has no more than that against own payments.
