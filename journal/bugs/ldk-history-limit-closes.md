# An LDK channel that reaches `limits.max_past_htlcs` is closed by force

- State: open
- Harm: stops
- Found by: the documents' own limits
- Test: `the_history_limit_forces_no_close` in `crates/ldk/tests/node/limits.rs`

**How it showed.** With the limit at 16, the cluster refused a step about 2,000 payments later, and the guard closed the channel.

**Cause.** The cluster leaves a full channel an allowance in which to shut down. The guard does not hear that it is full, and LDK goes on adding HTLCs.

**Tried.** Nothing yet. The likely fix is to tell the writer's caller that a channel is full, and have the guard start a cooperative close.
