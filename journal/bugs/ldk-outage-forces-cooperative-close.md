# An outage of two minutes turned a cooperative close of an LDK channel into a forced one, if a monitor update was waiting

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_close_that_waits_for_a_monitor_is_hung_up_on` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** With no upfront shutdown script, or a last revocation that was unsaved, the peer's timer ran out.

**Cause.** The node hung up only once LDK had asked for the close's signature, which it does not while a monitor update is under way.

**Fix.** Once a commit has waited 10 s, the node hangs up on every peer with which it is closing a channel, guarded or adopted.
