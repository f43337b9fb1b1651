# An overdue mass close kept an HTLC's claim out of its last blocks

- State: fixed
- Harm: money
- Found by: a review
- Test: `an_htlc_that_is_due_goes_ahead_of_an_overdue_backlog` and `an_htlc_that_is_due_goes_ahead_of_a_mass_of_penalties` in `crates/claims/tests/chain/crowds.rs`

**How it showed.** After 22 empty blocks and a restart, 4,600 closes without HTLCs were overdue, and paid 43 sat/vB. The claim on an HTLC of 900,000 sat bid 40 in its last block, and the payer kept it.

**Cause.** Our claims outbid each other in order of deadline. A close that was due long ago therefore ranked ahead of every HTLC, although it loses only time.

**Fix.** A claim with an HTLC in its last safe block, or past it, ranks next after the penalties (`Rank` in `claims/src/plan/bids.rs`). Up to a tenth of a block of them also outbid a mass of penalties.
