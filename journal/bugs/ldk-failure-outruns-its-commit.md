# An LDK node reported its own payment as failed, beyond doubt, and its standby paid it

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `a_failure_that_is_not_saved_is_in_doubt` in `crates/ldk/tests/node/store.rs`

**How it showed.** A channel with a payment waiting in its holding cell closed while the node had no majority, or had been replaced. `may_have_been_paid` was false for 2,000,000 sat that the standby sent.

**Cause.** LDK fails such a payment at once, and the saved manager still had it queued.

**Fix.** `may_have_been_paid` waits until a majority has the manager with the failure, and is true if that takes over 5 s.

**Cost.** Each call blocks for a commit. In an outage the first blocks for 5 s, and every failure is in doubt until it ends.

**Left.** Only `process` can commit. A caller on its thread, which the manual rules out, learns only that a majority confirms this node. A kill before the next commit then leaves the gap that plain LDK has before its next write of the manager.
