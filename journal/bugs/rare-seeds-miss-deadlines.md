# In rare simulated runs a claim is late, or a penalty pays a little over its budget

- State: open
- Harm: money
- Found by: the simulator's seeds and sieges
- Test: `seeds_that_once_missed_a_deadline_or_overpaid_break_no_rule` in `testing/sim/tests/open_bugs.rs`

**How it showed.** At 39e76ce, seeds 21251711 and 21863917 took over 6 blocks for an HTLC, and 21949245 for a close with one fee coin. Siege 23033215 paid 14,898 sat where 14,182 were allowed, and 23080841 missed three chances for an HTLC. At 4e86476 seed 24002099 failed, siege 310024573 overpaid, and 310029410 was late.

**Cause.** Not traced. The first three match [one](htlc-waits-for-each-rise.md) and [another](closes-take-coin-from-split.md) bug that are fixed.

**Tried.** Every change shifts what a seed does, so the test is marked as a race, and its passing shows nothing. Each seed has to be replayed at its own commit, and made a directed test.
