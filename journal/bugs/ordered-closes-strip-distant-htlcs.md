# Ordered closes spent a small, distant HTLC's fees for good

- State: fixed
- Harm: money
- Found by: a review
- Test: `ordered_closes_repay_a_small_distant_htlc_in_time` in `crates/claims/tests/chain/loans.rs`

**How it showed.** Eight ordered closes emptied the wallet at 140 sat/vB. With no top-up, the payer kept an HTLC of 175,000 sat, although our balances had come back by then.

**Cause.** [Such HTLCs give way](far-htlcs-starve-a-mass-close.md) to ordered closes, and every balance went to the sweep address. A close that already held a coin could also follow a rise in fees with that money, even with no order.

**Fix.** A close borrows only what its balance repays in time, also when it raises its fee (`claims/src/plan/grants.rs`). Sweeps repay a short wallet (`claims/src/resolver/refills.rs`). [The journal](../late-closes.md#closes-repay-what-they-borrow) has the other designs.
