# A replaced node's step could land on top of its successor's update, and appear after a read had not shown it

- State: fixed
- Harm: wrong answer
- Found by: the model check's `reads` search at its large bounds, run by a second reader of the checks
- Test: `a_slow_read_does_not_let_a_replaced_writer_build_on_its_successors_update` in `crates/consensus/tests/protocol/writers/tails.rs`, and the model's rule `confirm-tip`

**How it showed.** Two replicas answered a writer's first read of a channel. A second writer took over, saved an update and read the channel. A third replica copied that update, restarted, and only then answered the first read. The replaced writer put its step after that update, on a minority. A freeze or a third writer then adopted it. No revoked state was involved. It was not shown on real processes.

**Cause.** A writer that has saved an update of its own sends no veto, because no earlier writer can know that update. But a read's answers can be far apart in time. A replica that copies an update also hears of its writer, which fences the earlier one, but it keeps that only in memory.

**Fix.** If fewer than three answers show the newest saved update, the writer reads again before it builds on it. Any majority that answers after a later writer's update includes a replica that has promised that writer's epoch.

**Cost.** One more round trip at a writer's first use of a channel, if a replica lags on it.
