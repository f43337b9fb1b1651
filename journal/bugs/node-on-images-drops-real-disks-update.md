# Once a node has connected to whole images, the real disks that return lose their last update, and a close signs a revoked state

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `real_disks_keep_their_last_update_beside_images_that_a_node_has_connected_to` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** In a test, after a fault that is not covered. Power is cut while a saved update is a tail on all five. Five whole images start, and a node connects to them with no proof. The real machines return one at a time, and a close then signs the state that the update revoked.

**Cause.** Each real machine rejoins beside three trusted images, which lack the tail and have promised a later writer. It therefore [drops the tail](../lone-tails.md). Release 0.4.0 kept it, and the [earlier fix](rejoin-drops-real-disks-update.md) keeps it only if no later writer has connected.

**Tried.** Keeping the tails of a whole store whose peers have all rebooted [could bring back an unsaved step](../salvage.md) within the faults that are covered.

**Fix.** A tail that gives way [leaves its store's shares behind](../kept-shares.md), and three of one attempt prove the update. That also covers a veto, a rival update and a freeze on the images (`writers/shares.rs`).
Until three disks that gave those shares are back, the cluster is still one of [whole images with no proof](../../docs/promises.md#what-no-design-can-fix).
