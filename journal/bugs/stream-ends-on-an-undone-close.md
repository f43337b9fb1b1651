# A stream's last `FundingSpent` could name a close that a reorg had undone

- State: fixed
- Harm: minor
- Found by: an independent tester of the core
- Test: `a_streams_last_spend_is_the_one_that_stands_after_a_reorg` in `crates/consensus/tests/protocol/freezing.rs`

**How it showed.** The chain held a cheat. A new stream named it, then our undone commitment, and nothing after that.

**Cause.** A restarted replica had only the true event. Another's copy of it, which followed the undone one, was dropped as a repeat.

**Fix.** A spend that was passed on before comes again once it is the last of three replicas.

The first fix passed on any change of the txid. A tester showed that it dropped the news that a close is a cheat, and that one stale replica could have the last word.
