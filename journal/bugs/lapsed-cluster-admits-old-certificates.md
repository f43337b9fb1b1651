# Once a member's own certificate has lapsed, it admits peers whose certificates lapsed long before

- State: open
- Harm: security
- Found by: the developers
- Test: `a_certificate_that_lapsed_years_before_our_own_is_refused` in `crates/wire/tests/clocks.rs`

**How it showed.** A replica whose certificate ended a year ago admitted a node whose certificate ended four years ago.

**Cause.** A member that is outside its own years takes its clock to be wrong, and judges peers as of the day when its certificate was issued (`wire/src/tls.rs`).

**Tried.** Nothing yet. It cannot tell a wrong clock from a late renewal, and refusing every peer would leave the funds unguarded.
