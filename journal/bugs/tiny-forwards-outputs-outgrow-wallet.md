# Many tiny forwards on one channel made its close cost more than admission counted

- State: fixed
- Harm: money
- Found by: a developer, while mending `tiny-forwards-cost-whole-closes`
- Test: `tiny_forwards_count_for_their_outputs_in_a_close` in `crates/claims/tests/chain/forwards/costs.rs`

**How it showed.** Two coins at 50 sat/vB admitted 50 forwards of 400 sat onto each of five channels. Each close would take about 130,000 sat, so a larger HTLC could find the wallet empty.

**Cause.** An output counted at the highest rate at which the commitment's largest HTLC is worth claiming, but our balance pays the going rate for it.

**Fix.** The outputs count in full, within half our balance (`claims/src/resolver/cover.rs`), and in full until they are measured (`quorum/src/outlook.rs`).

**Cost.** Up to 50 sat/vB, a tiny forward takes about 7,000 sat of the wallet, so a payer that holds 483 takes 3,400,000 sat of its cover with 171,000 of its own.
Tiny HTLCs beside one of 11,000 sat counted in full before, too. The recommended coin for every 12 HTLCs covers them.
