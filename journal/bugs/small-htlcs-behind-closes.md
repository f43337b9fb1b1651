# A penalty on small HTLCs waits behind our own closes

- State: fixed
- Harm: late penalty
- Found by: an independent tester of clients' records under load
- Test: `test_a_penalty_that_is_worth_its_fee_goes_ahead_of_our_closes` in `testing/faults/tests/test_chain_penalties.py`, and `a_penalty_on_small_htlcs_goes_ahead_of_our_closes_whichever_came_first` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** At a steady 120 sat/vB, 230 revoked HTLCs of 22,000 sat were taken after 5 blocks of our closes. At 30,000 updates/s offered, the audit saw 51 of 1,590 cheats and 23 of 14,882 closes late.

**Cause.** A penalty holds back a third of its budget, which caps it under our own closes (`claims/src/plan/bidding.rs`).

**Fix.** What a penalty holds back shrinks to a twentieth where that takes it past a backlog of ours, and in its last block. A few outputs that are too small for a penalty of their own go with our balance on that commitment.

**Cost.** Such a penalty has less left for announcing itself again.
