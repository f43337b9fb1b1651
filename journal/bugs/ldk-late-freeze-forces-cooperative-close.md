# An LDK standby took its predecessor's cooperative freeze for a forced one

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: none. The cut has to fall between two rounds of a freeze, and two scenes that made it before the first did not show the bug

**How it showed.** A freeze had reached only the two replicas beside the old node. They finished it after the standby had read the channel as open, and that closed by force.

**Cause.** `Event::Frozen` does not say what the freeze is for, and only a start read the seal.

**Fix.** The guard reads the seal before it acts on the event.
