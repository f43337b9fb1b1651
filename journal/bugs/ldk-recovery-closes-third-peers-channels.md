# In an LDK recovery, one lost channel closes both healthy channels of a waiting HTLC that is bound for another peer

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** A payment was waiting in the backup, and was never forwarded. Only a channel with a third peer was lost. The guard closed the outgoing channel for the forward, and then the incoming one for the refund.

**Cause.** `Losses::doubt` gave every waiting HTLC to every lost channel, and `maybe_forwarded` forbade it on all channels. LDK can only have used a channel with the peer that the onion names. This was a regression of the fix of `ldk-recovery-forwards-twice` (3227c24).

**Fix.** A forward counts as a repeat only on a channel with the peer of the lost one.

**Left.** If that forward then fails, its refund [still closes the incoming channel](ldk-failed-forward-to-a-third-peer-closes.md). A node with a store of its own cannot tell a closed channel's peer after a restart, and then allows the forward on no channel.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
