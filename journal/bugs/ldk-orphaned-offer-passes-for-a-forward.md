# An LDK recovery on restored stores can refund a forwarded HTLC, if another with its hash had come in over a channel that closed before the backup

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`, `a_recovery_refunds_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** In the test. One HTLC was on offer to a third peer, and its incoming channel had closed. A second with that hash was waiting at the backup, and was forwarded after it. The recovery refunded the second. With the first channel left open the refund is held up.

**Cause.** `waiting` counts the incoming HTLCs of open channels against the offers with their hash, so the first offer passed for the forward of the second HTLC.

**Tried.** No fix. LDK does not list which offer is for which HTLC. The incoming HTLCs of closed channels would have to be counted too, from their monitors.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md). Restored stores let no node start or recover. On a sound cluster a recovery closes every channel, and the cluster settles both ends on chain.
