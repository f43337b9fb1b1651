# An LDK node's `shutdown` went out before it was saved, and the standby's next payment forced the close

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_shutdown_goes_out_only_once_it_is_saved` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** A peer began a close while the node was cut off. The standby took the channel for usable and added an HTLC, on which the peer closed by force.

**Cause.** [Only the freeze](ldk-standby-forgets-shutdown.md) waited for the commit.

**Fix.** The handler holds our `shutdown`, and any `closing_signed` behind it, until the cluster's store has it.

**Cost.** One more commit for each close.
