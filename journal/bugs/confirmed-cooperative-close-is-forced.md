# A replica that had just started forced a cooperative close that had confirmed

- State: fixed
- Harm: wrong answer
- Found by: the audit
- Test: `a_replica_that_has_yet_to_look_up_a_confirmed_cooperative_close_does_not_force_it` in `crates/claims/tests/chain/stale_closes.rs`

**How it showed.** In a run with power cuts on a crowded machine, 133 of 467 cooperative closes were frozen again as overdue, some of them 7 blocks after they had confirmed.

**Cause.** A replica took a channel with no known close for an unspent one, although it had yet to look up the funding output.

**Fix.** A cooperative close is overdue only once that look-up has answered. A close for an HTLC still does not wait for it.
