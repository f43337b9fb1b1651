# A funding that a reorg undoes from 6 blocks deep raises no alarm

- State: fixed
- Harm: money
- Found by: an independent tester of other projects' public bug reports
- Test: `test_a_funding_that_a_deep_reorg_undoes_is_noticed` in `testing/faults/tests/test_chain_nodes.py`, and `a_funding_that_a_deep_reorg_undoes_raises_an_alarm` in `crates/claims/tests/chain/fundings.rs`

**How it showed.** The peer spent its coin elsewhere, and then paid us 9,000,000 sat in that channel.

**Cause.** A funding is not looked up again once it has been 6 deep (`claims/src/tracker/funding.rs`).

**Fix.** A replica knows the highest block that can hold a funding which it took as final. A reorg below that has every open funding looked up again, so the alarm for a missing funding follows after 6 blocks.

**Cost.** Updates go on, as they do in any channel whose funding is unconfirmed.
