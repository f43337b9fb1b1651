# A stream's last `FundingSpent` could name a close that a reorg had undone

- State: fixed
- Harm: minor
- Found by: an independent tester of the core
- Test: `a_streams_last_spend_is_the_one_that_stands_after_a_reorg` in `crates/consensus/tests/protocol/freezing.rs`

**How it showed.** The chain held a cheat. A new stream named it, then our undone commitment, and nothing after that.

**Cause.** A restarted replica had only the true event. Another's copy of it, which followed the undone one, was dropped as a repeat.

**Fix.** A spend is a repeat only if it is the channel's last one that was passed on.

**Cost.** After such a reorg, each replica's copies of both events may come.
