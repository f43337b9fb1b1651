# Many tiny forwards on one channel make its close cost more than admission counted

- State: open
- Harm: money
- Found by: a developer, while mending `tiny-forwards-cost-whole-closes`
- Test: `tiny_forwards_count_for_their_outputs_in_a_close` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** Two coins at 50 sat/vB admitted 50 forwards of 400 sat onto each of five channels. Each close would take about 130,000 sat, so a larger HTLC could find the wallet empty.

**Cause.** An output counts at the highest rate at which the commitment's largest HTLC is worth claiming, but our balance pays the going rate for it.

**Tried.** No change. If they counted in full, a payer could stop all forwards with HTLCs that tie up almost none of its money.
