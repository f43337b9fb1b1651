# A force close that an LDK node ordered just before a crash waited for the next block

- State: fixed
- Harm: minor
- Found by: a developer, in a new test
- Test: `an_order_outlives_a_crash` in `crates/ldk/tests/node/unordered_closes.rs`

**Cause.** The guard learnt of the close only when LDK asked for its signature, which after a start is at the next block or timer.

**Fix.** `Guard::force_close` notes the order in the channel's record, and each start sends it.
