# Core Lightning would have refunded every small HTLC of a close that a peer had pinned

- State: fixed
- Harm: money
- Found by: a reading of two fixes side by side
- Test: `a_pinned_close_does_not_put_each_of_its_small_htlcs_at_risk` in `crates/cln/src/rules/refunds.rs`

**How it showed.** By reading. No release had this.

**Cause.** `HtlcUnclaimed` [now comes with no confirmed close](priced-out-close-tells-nothing.md), and the connector risked 20,000 sat for each such event.

**Fix.** It does so only once the close is final. Until then it risks that sum for the whole channel.
