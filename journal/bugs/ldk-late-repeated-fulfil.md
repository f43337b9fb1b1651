# A peer could make LDK panic with a repeated fulfil, even behind the guard's handler

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK node
- Test: `a_fulfil_that_is_repeated_late_is_claimed_once` in `crates/ldk/tests/node/repeats.rs`

**How it showed.** After a reconnect the peer sent two commitments, and only then the fulfil that the reconnect had rolled back.

**Cause.** The handler took a channel to be repeating messages only for two commitments, as an honest peer does.

**Fix.** It takes every fulfil for a possible repeat.

**Cost.** A fulfil waits while LDK hands out messages.
