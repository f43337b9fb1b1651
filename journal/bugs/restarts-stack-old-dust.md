# Each new writer counts the most dust that a channel ever had as pending, until an honest step is refused

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for the fee limit
- Test: `dust_that_has_gone_does_not_add_up_over_new_writers` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Twice, 90,000 sat of our trimmed HTLCs failed and the gateway restarted on the idle channel. When as much came in, the step was refused as 270,000 sat over a limit of 240,500.

**Cause.** A fee mark only ever rose, and a new writer took it for what is ours now.

**Fix.** The mark's figure has the update's `seq` in its high bits, so the newest wins under the same join and the same encoding (`policy/src/ledger/mark.rs`). The writer lowers it after a step, without waiting.
A lower mark may reach only a minority, so a new writer saves its own before it relies on one.

**Cost.** On a channel with a mark, a new writer's first step takes two more round trips, as does a rise after a fall. Up to a 32nd of the limit can still stay with each new writer, until the fee falls.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
