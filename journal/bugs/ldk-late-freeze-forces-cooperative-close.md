# An LDK standby took its predecessor's cooperative freeze for a forced one

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_cooperative_freeze_that_ends_after_the_takeover_forces_nothing` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** A freeze had reached only the two replicas beside the old node. They finished it after the standby had read the channel as open, and that closed by force.

**Cause.** `Event::Frozen` does not say what the freeze is for, and only a start read the seal.

**Fix.** The guard reads the seal before it acts on the event.
