# An urgent close, or a penalty on a very small output, can wait behind our own backlog of closes

- State: open
- Harm: late penalty
- Found by: the audit
- Test: `an_urgent_close_outbids_a_backlog_that_was_priced_before_fees_fell` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** 2,300 closes went out at 120 sat/vB, and fees fell to 5. Ten closes that were then ordered for the next block missed it.

**Cause.** Bids are ordered by today's rate, and not by what has been paid (`claims/src/resolver/bids.rs`). A penalty is ranked in the same way.

**Tried.** Nothing yet. A claim should beat what the backlog behind it pays, within its budget.
