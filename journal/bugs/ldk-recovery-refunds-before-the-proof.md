# An LDK recovery on a restored cluster can refund an HTLC that it has since forwarded over a guarded channel, if the payer reconnects before any proof

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** An HTLC of 2,000,000 sat was waiting to be forwarded in the backup. The payer connected 10 s before the next peer, so LDK failed the HTLC. The next peer then claimed it on chain.

**Cause.** Only a proven loss held back the refund of a waiting HTLC. A first fix covered the adopted channels, but a guarded one was in no doubt before the first proof.

**Fix.** Every recovery puts each guarded channel in doubt too, for the incoming HTLCs that it may have carried. A commitment that would refund or repeat one now waits while the doubt lasts, and its channel is closed only once a loss is proven. `a_guarded_refund_waits_across_a_restart_until_every_peer_has_greeted` in `crates/ldk/tests/node/waiting_forwards.rs` shows the wait end.

**Cost.** Even on a sound cluster, such a commitment holds up its whole channel until every peer has greeted the node, or the operator vouches for the absent ones.

**Left.** Three kinds of guarded channel hold no waiting HTLC back before a proof: one that was [opened since the backup](ldk-recovery-overlooks-a-newer-channel.md), one that LDK had [closed before the recovery](ldk-recovery-overlooks-a-closed-channel.md), and one of which the restored cluster [knows more](ldk-recovery-overlooks-a-given-up-channel.md) than the node's own store.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
