# A close that nobody ordered can pay more in fees than it saves

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_a_close_that_nobody_ordered_pays_no_more_than_it_saves` in `testing/faults/tests/test_chain_fees.py`, and `a_close_of_theirs_that_a_reorg_undoes_pays_no_more_than_it_saves` in `crates/claims/tests/chain/outlays.rs`

**How it showed.** Late cooperative closes were forced at 2 sat/vB, and blocks then asked 100. The wallet paid 745,200 sat for 10,000.

**Cause.** Whether a close was ordered is guessed from its deadline, which also fits the cluster's own freezes (`claims/src/resolver/owed.rs`).

**Fix.** The cluster marks the intent of each freeze that it decides on by itself, and an order to force the close lifts the mark (`quorum/src/record.rs`). The mark is a bit of the deadline, so no format changes. Release 0.3.0 takes a marked deadline for a far one.

**Cost.** A close that release 0.3.0 froze has no mark, and is judged as before. So is a late cooperative close that is forced while a replica of 0.3.0 runs. That replica bids on other marked closes as if they had time, unless they have HTLCs.
