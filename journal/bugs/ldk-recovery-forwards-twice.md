# An LDK recovery on a restored cluster can forward an HTLC a second time, over another channel with the same peer

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_repeat_none_over_a_channel_that_has_closed` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** An HTLC of 2,000,000 sat was waiting in the backup, and had since been paid over a channel that was then proven lost. The recovery paid it again over a second channel with that peer.

**Cause.** LDK picks any channel with the next peer. The record of a loss forbade refunds, but no repeats.

**Fix.** No commitment is signed that newly offers a hash which is claimable on a channel that is proven lost. That closes the outgoing channel.

**Since.** The rule missed a forward before the proof (`ldk-recovery-pays-twice-without-a-proof`), and a waiting part of a payment (`ldk-recovery-refunds-a-second-part`) whose other part a sound channel was offering at the backup.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.

On whole images from the window [a limit is left](ldk-images-repeat-a-forward-over-a-newer-channel.md).
