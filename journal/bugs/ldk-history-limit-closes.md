# An LDK channel that reaches `limits.max_past_htlcs` is closed by force

- State: fixed
- Harm: stops
- Found by: the documents' own limits
- Test: `the_history_limit_forces_no_close` in `crates/ldk/tests/node/history.rs`

**How it showed.** With the limit at 16, the cluster refused a step about 2,000 payments later, and the guard closed the channel.

**Cause.** The cluster leaves a full channel an allowance in which to shut down. The guard does not hear that it is full, and LDK goes on adding HTLCs.

**Fix.** The guard counts each channel's HTLCs as the cluster does. At the limit it shuts the channel to forwards, raises an alarm, and starts a cooperative close (`ldk/src/payments/limits.rs`).

**Cost.** It looks every 2 s, and LDK starts no shutdown while a monitor update is under way. A peer that uses up the allowance meanwhile still gets a forced close.
