# With Bitcoin Core's `-privatebroadcast`, each claim is signed anew several times a second

- State: open
- Harm: minor
- Found by: an independent tester of other projects' public bug reports
- Test: `test_a_claim_that_is_slow_to_come_back_is_not_made_anew` in `faults/tests/test_chain_nodes.py`

**How it showed.** 15 claims became about 700 transactions in 10 s.

**Cause.** An accepted call is taken to mean that the mempool has it, so the next probe reads as an eviction (`claims/src/broadcaster/verdicts.rs`).

**Tried.** Nothing yet. Only a transaction that was seen in the mempool can be evicted.
