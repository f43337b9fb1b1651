# After a steep rise in fees, distant forwards can take a due HTLC's reservation, and it expires

- State: open
- Harm: money
- Found by: a tester of the fee wallet
- Test: `healthy_forwards_leave_a_due_htlc_its_reservation` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** Fees rose from 10 to 200 sat/vB beside ten forwards. An HTLC of 300,000 sat expired with the wallet unspent. 0.5.0 claims it.

**Cause.** Since [the ledger reserves incoming closes](../one-valuation.md), a short wallet ranks each forward twice.

**Not yet tried.** Rank an incoming close after earned HTLCs that are due.
