# Closes that a peer brought about spent a small, distant HTLC's fees

- State: fixed
- Harm: money
- Found by: a review
- Test: `closes_that_nobody_ordered_leave_a_small_distant_htlc_its_fees` in `crates/claims/tests/chain/loans.rs`

**How it showed.** Twenty closes with no order emptied the wallet at 150 sat/vB. With no top-up, the payer kept an HTLC of 175,000 sat.

**Cause.** [Such HTLCs give way](far-htlcs-starve-a-mass-close.md) so that a mass close is in time. They gave way to every close, and a peer can cause one with an `error`.

**Fix.** A close with no order and no HTLC leaves them all that a near HTLC keeps (`claims/src/plan/grants.rs`). A claim that outbids a pin may still use it, since its own HTLC cannot wait for a top-up.
