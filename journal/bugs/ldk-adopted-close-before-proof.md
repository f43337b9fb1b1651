# On restored stores, an LDK node could publish a revoked commitment of an adopted channel

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the clients
- Test: `a_recovery_needs_no_proof` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** LDK found an overdue HTLC at its start and broadcast at once, and the peer took 9,997,074 sat. If the peer's proof came first, LDK panicked at every start.

**Cause.** Only guarded channels sat out the wait for a proof, and the handler looked only at their greetings.

**Fix.** An adopted commitment is not signed during the wait, nor in the first minute of a recovery. Replicas that hold only values now wait too. The handler checks an adopted channel's greeting with the node's own keys. A proof gives `Behind`, and in a recovery a note in the store that the commitment is never to be signed.

**Cost.** Such a close can come a minute and a half later. The proof was [not kept](ldk-adopted-proof-is-not-kept.md) at first.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
