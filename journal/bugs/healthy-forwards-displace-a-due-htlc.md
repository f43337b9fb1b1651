# After a steep rise in fees, distant forwards could take a due HTLC's reservation, and it expired

- State: fixed
- Harm: money
- Found by: a tester of the fee wallet
- Test: `healthy_forwards_leave_a_due_htlc_its_reservation` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** Fees rose from 10 to 200 sat/vB beside ten forwards. An HTLC of 300,000 sat expired with the wallet unspent. 0.5.0 claims it.

**Cause.** Since [the ledger reserves incoming closes](../one-valuation.md), a short wallet ranks each forward twice.

**Fix.** While both channels of a forward are open, its margin and its incoming close come after its node's HTLCs that are due (`claims/src/plan/ledger/rations.rs`). The dearest forward's incoming close keeps its place. A forward gets its whole rank back once either channel closes.

**Cost.** Due HTLCs may use up a short wallet down to one close and one claim for each forward, and one close more. If both peers of several forwards then fail, some of those are lost.
