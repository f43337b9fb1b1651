# An LDK node that recovers on a restored cluster can refund a forward that the peer of a lost adopted channel then claims

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** A forward from a guarded channel to an adopted one was pending in the backups. The node recovered, and the next peer proved the loss and closed. After a restart the node refunded 2,000,000 sat, which that peer then claimed, in 2 runs of 2. No notice warned of it.

**Cause.** `Adoption::give_up` doubts the payments of the node itself, but calls no `forbid_refunds`.

**Fix.** An adopted channel has the same [record of the loss](ldk-second-adopted-proof-is-lost.md) as a guarded one, with the hashes that its monitor and the manager were offering at the start.

**Left.** Neither LDK nor the cluster reads a preimage from a commitment that it does not know. The incoming HTLC is kept until it expires, and the operator has to fetch the preimage.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
