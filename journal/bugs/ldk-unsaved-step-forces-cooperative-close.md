# An outage turned the cooperative close of an LDK channel into a forced one, if its last step was unsaved and the node had a store of its own

- State: fixed
- Harm: stops
- Found by: a developer, in the search for a scene's rare failure, and a tester of the LDK connector
- Test: `a_close_outlasts_an_outage_that_holds_its_last_step` in `crates/ldk/tests/node/waiting_closes.rs`

**How it showed.** LDK closed by force after two timer ticks, in 4 of 4 runs. The monitor was saved and no HTLC was left, so LDK's timer ran while our last revocation waited for the cluster.

**Cause.** Only the wait for the close's own signature counted as a stall, or one for a store in the cluster.

**Fix.** Any wait of a channel for the cluster is a stall, and the node hangs up on a stalled channel as soon as it is closing.
