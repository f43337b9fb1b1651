# An LDK node with a store of its own can refund a forwarded HTLC, if it recovers from a backup that is older than the cluster's restored one

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `a_recovery_refunds_none_over_a_channel_that_has_moved` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** In the test. An HTLC was waiting in both backups, and the cluster's had a later state of the outgoing channel. The HTLC was forwarded after both. The recovery refunded it before the next peer had shown its proof. With both backups from one moment the refund is held up.

**Cause.** A channel of which the cluster knows more than the node is given up and not doubted. Only the payments that the cluster knows of are then contested.

**Tried.** No fix. Every recovery on a sound cluster gives up such channels, and their peers cannot greet the node in step. Doubting them would hold up the refunds of waiting HTLCs until an operator vouches.

**Fix.** The guard [never resumes an old manager](../ldk-recovery.md). Restored stores let no node start or recover. On a sound cluster a recovery closes every channel, and the cluster settles both ends on chain.
