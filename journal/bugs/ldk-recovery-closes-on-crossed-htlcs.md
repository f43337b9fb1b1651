# An LDK recovery force-closes a healthy adopted channel whose two ends were paying each other at once, if another adopted channel is still in doubt

- State: open
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_recovery_keeps_an_adopted_channel_whose_htlcs_crossed` in `crates/ldk/tests/node/recovery_bugs.rs`

**How it showed.** An incoming HTLC crossed the node's unanswered `commitment_signed`, and the node was killed. It recovered on a sound cluster. When that peer reconnected before another, the guard closed its channel for a refund that LDK had not asked for.

**Cause.** `behind::refundable` takes an `AwaitingRemoteRevokeToAdd` HTLC to be in the last commitment that the node signed. LDK also reports that state for one that is in none yet. It signs the last commitment again on reconnecting, and `is_refunded` takes the missing HTLC for a refund. This is a regression of the fixes of `ldk-recovery-refunds-half-committed-forward` (3227c24) and, in part, `ldk-recovery-refunds-before-the-proof` (c56f49f).

**Tried.** No fix was tried.
