# After a blackout, a waiting standby gets the only real gateway fenced

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `a_standby_that_waits_out_a_blackout_is_not_taken_for_a_living_original` in `crates/client/src/tenure.rs`

**How it showed.** A gateway and its standby rebooted while four doubted replicas were up. Both then answered `Fenced`. No release had this bug.

**Cause.** A standby pings like a writer until three trusted replicas fence it. The [check for images](gateway-image-takes-over.md) took it for the gateway's living original.

**Fix.** Only trusted replicas count in that check.

**Cost.** An image that starts in a blackout [is not noticed](image-boots-before-its-network.md), as in 0.5.0.
