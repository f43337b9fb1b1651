# A funding that a reorg undoes from 6 blocks deep raises no alarm

- State: open
- Harm: money
- Found by: an independent tester of other projects' public bug reports
- Test: `test_a_funding_that_a_deep_reorg_undoes_is_noticed` in `faults/tests/test_chain_nodes.py`

**How it showed.** The peer spent its coin elsewhere, and then paid us 9,000,000 sat in that channel.

**Cause.** A funding is not looked up again once it has been 6 deep (`claims/src/tracker/funding.rs`).

**Tried.** Nothing yet. A reorg should put the fundings of its blocks back in doubt.
