# Once a member's own certificate has lapsed, it admits peers whose certificates lapsed long before

- State: fixed
- Harm: security
- Found by: the developers
- Test: `a_certificate_that_lapsed_years_before_our_own_is_refused` in `crates/wire/tests/clocks.rs`

**How it showed.** A replica whose certificate ended a year ago admitted a node whose certificate ended four years ago.

**Cause.** A member that is outside its own years takes its clock to be wrong, and judged peers as of the day when its certificate was issued (`wire/src/tls.rs`).

**Fix.** Past its own certificate's end, a member judges peers as of the last day before that end. What it refused then stays refused, and the certificates that were issued with its own still pass.

**Cost.** It still cannot tell a wrong clock from a late renewal. A member whose clock is years ahead now refuses peers whose certificates are older than its own, as in the middle of a renewal. That counts as one member cut off.
