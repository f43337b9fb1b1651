# If an LDK node's backup is newer than the replicas', the first restart after `recover` can refund a forward that the next peer then claims

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** A node with its own store and the replicas were restored from backups of different ages, both with a pending forward. The node recovered, the next peer proved the loss and closed, and the operator gave `accept-loss`. After a restart with `connect` the node refunded 2,000,000 sat, which that peer then claimed, in 2 runs of 2.

**Cause.** `give_up_to_peer` forbids refunds only in memory. Later starts rebuild that in `is_behind_on`, which needs `ledger.found`, and `resume` does not set it for a channel that `look_up` has refused.

**Fix.** The hashes are in the channel's [record of the loss](ldk-second-adopted-proof-is-lost.md), taken from the node's own commitment and LDK's HTLCs as well as the cluster's. Every start forbids their refunds, and forgets those that are no longer incoming.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
