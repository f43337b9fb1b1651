# A restart during a doubt can close a healthy adopted LDK channel at its peer's revocation

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_closes_nothing_for_a_queued_refund` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** A refund that had to wait was in LDK's holding cell while the payer owed a revocation. After a plain restart that revocation was refused, and the channel closed. A regression of 410f815.

**Cause.** LDK reports a failure in its holding cell like one in a commitment that it has built. The guard takes the revocation for one of a commitment without the HTLC.

**Tried.** Letting the revocation pass, and closing at once if the HTLC had then left the channel, mended this. But a crash between the save of a lying peer's revocation and that close would, by reading, have hidden a wrong refund from the next start. That trades a needless close for money, so it was undone. 410f815 stays, since it ends several ways to both pay and refund.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md), so no channel is in doubt. The store in this scene is known to be current, and a recovery from that is a plain start.
