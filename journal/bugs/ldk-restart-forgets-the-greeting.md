# A restart after an LDK recovery can withhold a closed adopted channel's commitment past an HTLC's expiry, though its peer has greeted

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_withholds_no_commitment` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** The node recovered on a sound cluster, and LDK closed a channel with a forward in it. The peer then greeted in step and went away. After a plain restart the current commitment was not signed in over 100 blocks, past the HTLC's expiry, with an alarm. Another greeting frees it. A regression of 666e33d.

By reading, and not run: the peer could claim the forward after the payer's HTLC has timed out, and a commitment that was signed before the restart but has not confirmed gets no fee bump.

**Cause.** Such a greeting no longer ends the doubt, which is in the store. It is kept only in memory, in `Numbers::greeted`. `clear_to_broadcast` does not take its own note in `quorumwatch_closing` as leave either.

**Tried.** Nothing. 666e33d stays, because without it [a paid HTLC is refunded](ldk-second-greeting-ends-the-doubt.md). The untried mend: save with the doubt the number of the commitment that the peer has vouched for, and sign that one at later plain starts unless its loss is proven.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md), so no channel is in doubt. The store in this scene is known to be current, and a recovery from that is a plain start.
