# After a reorg in a mass close, a newer close with a short deadline waited behind the backlog

- State: fixed
- Harm: minor
- Found by: a review
- Test: `an_urgent_close_goes_ahead_of_a_backlog_that_a_reorg_put_back` in `crates/claims/tests/chain/reorgs.rs`

**How it showed.** In five runs of one storm, 10 to 44 of 10,984 closes were late. The 16 that we traced had been ordered within 2 or 3 blocks, shortly before, during or after the reorg. Most bid less than the backlog, or had no child until their deadline had passed. No run was settled, so the coins were not added up.

**Cause.** A deadline is a height, so a reorg's empty blocks use it up. The backlog was due at height 209, and ranked ahead of a newer close that was due at 210. Both checkers leave empty blocks out, which gives the backlog until 212 or later.

**Fix.** Claims rank by their deadline plus [the empty blocks since their order](../own-blocks.md#empty-blocks), and never later than an HTLC allows. The deadline itself stays, so no bid falls.
