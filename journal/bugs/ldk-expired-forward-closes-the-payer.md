# An LDK recovery after a forward on an adopted channel has expired holds the refund, and closes the payer's healthy channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_refunds_a_forward_that_has_expired` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** The node was down until a forward had expired, and recovered on a sound cluster. Both peers greeted it in step, and the HTLC timed out on chain. The refund stayed held, so the payer's channel took no other payment and closed at its HTLC's expiry. The alarm asked for the peers to connect, which they had. A plain start is right, and `vouch_for` frees the refund. A regression of 666e33d.

**Cause.** LDK closes the channel as it catches up, before any peer can greet. A greeting for a closed channel ends no doubt that holds back an HTLC, and a settled close ends only a guarded channel's doubt.

**Tried.** Nothing. 666e33d stays, because without it [a paid HTLC is refunded](ldk-second-greeting-ends-the-doubt.md). The untried mend: end an adopted channel's doubt too once a commitment that its monitor knows is six blocks deep.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md), so no channel is in doubt. The store in this scene is known to be current, and a recovery from that is a plain start.
