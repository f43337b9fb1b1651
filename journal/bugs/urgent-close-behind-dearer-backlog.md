# An urgent close, or a penalty on a very small output, could wait behind our own backlog of closes

- State: fixed
- Harm: late penalty
- Found by: the audit
- Test: `an_urgent_close_outbids_a_backlog_that_was_priced_before_fees_fell` in `crates/claims/tests/chain/backlogs.rs`, and `small_revoked_outputs_get_past_a_mass_close_after_the_cheater_voids_their_batch` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** 2,300 closes went out at 120 sat/vB, and fees fell to 5. Ten closes that were then ordered for the next block missed it.

**Cause.** Bids were ordered by today's rate, and not by what has been paid (`claims/src/plan/bids.rs`). A penalty was ranked in the same way.

**Fix.** A claim that our less urgent claims would keep out of its blocks bids just above the rate at which they do, if its budget allows. One empty block does not make it forget what they pay. Claims with one deadline do not outbid each other, so the rate cannot feed on itself.

**Cost.** Such a claim pays the backlog's rate, which may be far above the market's.
