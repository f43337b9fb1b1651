# An LDK recovery force-closes a healthy adopted channel whose two ends were paying each other at once, if another adopted channel is still in doubt

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_closes_nothing_for_a_queued_refund` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** An incoming HTLC crossed the node's unanswered `commitment_signed`, and the node was killed. It recovered on a sound cluster. When that peer reconnected before another, the guard closed its channel for a refund that LDK had not asked for.

**Cause.** `behind::refundable` took an `AwaitingRemoteRevokeToAdd` HTLC to be in the last commitment that the node signed. LDK also reports that state for one that is in none yet. It signs the last commitment again on reconnecting, and `is_refunded` took the missing HTLC for a refund. This was a regression of the fixes of `ldk-recovery-refunds-half-committed-forward` (3227c24) and, in part, `ldk-recovery-refunds-before-the-proof` (c56f49f).

**Fix.** The guard keeps two lists for an adopted channel: the HTLCs that are sure to be signed, and those that LDK goes on from once the peer revokes. A half-committed HTLC joins the first only at that revocation, or in a signature.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
