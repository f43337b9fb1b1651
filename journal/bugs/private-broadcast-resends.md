# With Bitcoin Core's `-privatebroadcast`, each claim is signed anew several times a second

- State: fixed
- Harm: minor
- Found by: an independent tester of other projects' public bug reports
- Test: `test_a_claim_that_is_slow_to_come_back_is_not_made_anew` in `testing/faults/tests/test_chain_nodes.py`

**How it showed.** 15 claims became about 700 transactions in 10 s.

**Cause.** An accepted call is taken to mean that the mempool has it, so the next probe reads as an eviction (`claims/src/broadcaster/verdicts.rs`).

**Fix.** After a broadcast the replica asks who spends the claim's first input. If the mempool is as it was, the transaction counts as on its way, as one that another replica sent does (`claims/src/broadcaster/send.rs`). The same bytes go again until it is there, since it may have been [evicted at once](quick-eviction-passes-for-queued.md).

**Cost.** One more call for each batch that is sent. With that option, each replica repeats a waiting claim every 3 s, and more often at first.
