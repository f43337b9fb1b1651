# A flood of `MayForward` calls held up updates

- State: fixed
- Harm: minor
- Found by: an independent tester of the clients and gateway
- Test: `a_line_that_is_full_takes_no_turn_from_updates_or_few_facts` in `crates/gateway/src/turns.rs`

**How it showed.** 6,000 calls in flight made another connection's updates wait up to 3.9 s.

**Cause.** They took their turns from the updates' line, and kept them while they waited for the next measure of the fee wallet.

**Fix.** They have a line of their own. The flood then delayed no update by over 0.06 s. The test covers only the lines: one on real processes passed without the fix too, and was dropped.
