# A queued claim let an adopted peer that was ahead end its doubt, and the payer was refunded

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The node signed a forward and ended, and the stores were restored. It claimed another HTLC of that channel before the peer returned. The greeting ended the doubt, and the payer was refunded what the peer could claim. A regression of 410f815.

**Cause.** The guard guessed from the HTLCs' states whether LDK awaited a revocation. LDK reports a claim in its holding cell like one that it has signed.

**Fix.** The guess is gone. A peer that is one commitment further vouches only after LDK has taken its greeting and kept the channel.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
