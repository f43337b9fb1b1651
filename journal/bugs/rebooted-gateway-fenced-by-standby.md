# After a blackout, a waiting standby gets the only real gateway fenced

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `only_a_client_that_has_taken_over_is_heard_as_the_writer` in `crates/consensus/tests/protocol/fences.rs`

**How it showed.** A gateway and its standby rebooted while four doubted replicas were up. Both then answered `Fenced`. No release had this bug.

**Cause.** A standby pings like a writer until three trusted replicas fence it. The [check for images](gateway-image-takes-over.md) took it for the gateway's living original.

**Fix.** At first only trusted replicas counted in that check.

**Cost.** None, since replicas now [tell the writer from a standby](image-boots-before-its-network.md).
