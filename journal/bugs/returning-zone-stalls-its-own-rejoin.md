# Two excluded replicas that returned together stalled each other's rejoin

- State: fixed
- Harm: stops
- Found by: a tester of the core
- Test: `two_excluded_replicas_that_return_together_over_a_slow_line_both_rejoin` in `crates/consensus/tests/protocol/returns.rs`

**How it showed.** An excluded zone returned over a slow line while a third replica was down. Both stayed doubted after their first page.

**Cause.** The higher replica gave way for 3 s, and then judged by its first pages, which still showed the other as excluded. It ended its own exclusion, on which the other's remaining pages rested.

**Fix.** A replica that would rely on an exclusion asks for its pages again when its turn has come, and asks to be readmitted only if those still allow it. So it gives way for as long as the other's rejoin lasts.

**Cost.** Such a rejoin lists its first page once more.
