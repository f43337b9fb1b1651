# An LDK node that restarts in the first minute of a recovery can publish a revoked commitment of an adopted channel

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `a_recovery_needs_no_proof` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** A node recovered on restored stores while its peer was away, and was stopped cleanly after 20 s. After a plain start an HTLC of the backup expired, and the node published that commitment. The peer took 9,997,074 sat by penalty.

**Cause.** The recovery's doubts were only staged. On restored stores the log is held back until every peer has greeted the node, or for a minute.

**Fix.** A recovery saves its number beside the log, with the kept proofs, before it returns. The log gets that number after the doubts. Any start that finds the log's number lower doubts the adopted channels itself.

**Left.** Replicas that are behind save nothing, so a recovery does not wait for them. Until the mark is saved, a later start relies on the proof that they have. If the newer stores return and get the mark, their adopted channels are in doubt until their peers greet the node.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
