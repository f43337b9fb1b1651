# An LDK node's `shutdown` could overtake its own HTLC, and the peer closed by force

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_shutdown_does_not_overtake_an_htlc` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** The peer asked to close while an HTLC waited for its signature. With no fault, 1 of 40 closes under load was forced.

**Cause.** LDK 0.2.9 answers `shutdown` without waiting for deferred updates, and under the guard every update is deferred.

**Fix.** The channel handler holds our `shutdown` until the peer has acknowledged each HTLC that we are adding.
