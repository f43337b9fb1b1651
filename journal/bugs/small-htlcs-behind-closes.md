# A penalty on small HTLCs waits behind our own closes

- State: open
- Harm: late penalty
- Found by: an independent tester of clients' records under load
- Test: `test_a_penalty_that_is_worth_its_fee_goes_ahead_of_our_closes` in `faults/tests/test_chain_penalties.py`

**How it showed.** At a steady 120 sat/vB, 230 revoked HTLCs of 22,000 sat were taken after 5 blocks of our closes. At 30,000 updates/s offered, the audit saw 51 of 1,590 cheats and 23 of 14,882 closes late.

**Cause.** A penalty holds back a third of its budget, which caps it under our own closes (`claims/src/resolver/bidding.rs`).

**Tried.** Nothing yet. The reserve should yield when our own closes outbid it.
