# The node's own payments spent what an admitted HTLC was insured with

- State: fixed
- Harm: money
- Found by: a tester
- Test: `an_admitted_payment_is_won_after_larger_payments_of_our_own_have_timed_out` in `crates/claims/tests/chain/own_claims.rs`

**How it showed.** A wallet of 2,000,000 sat admitted a payment of 500,000. Twenty payments of the node then timed out at 150 sat/vB and took the wallet, and the admitted one expired.

**Cause.** Every offer counted as a forward at risk, and a short wallet went by value. Own payments pass no admission, and lose nothing by waiting.

**Fix.** An offer with no incoming HTLC of its hash gets only what the other HTLCs are not insured with. [The ledger keeps that sum](../kept-insurance.md) out of its surplus.

**What is left.** The sum goes by the configured rate or the going rate, with a margin of a quarter. An HTLC that was admitted above 133 sat/vB has no more than that against own payments.

**That fix starved forwards from unguarded channels,** which pass for own payments, as a tester found. HTLCs that nobody had admitted took the whole wallet for their insurance, and so did admitted ones in a wallet of small coins, whose worth was counted at another rate than their need. Others that the wallet could not win anyway now keep nothing, and both are counted at one rate. [A band remains](unasked-htlcs-starve-an-unguarded-forward.md). The test of small coins passed before the mend too, so only the tester's scene on real processes showed that case.
