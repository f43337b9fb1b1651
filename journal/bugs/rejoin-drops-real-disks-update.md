# Real disks that return beside whole images lose their last update, and a revoked state is published

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `real_disks_keep_their_last_update_beside_images_that_no_node_has_read` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** Power was cut just after an update. Five images were started with no node, and the real machines then returned one at a time. A close signed the state before that update.

**Cause.** Each rejoin [dropped the tail](../lone-tails.md), which three trusted images lacked. No release had that rule.

**Fix.** A tail is dropped only if a later writer has taken over, since no other can have called it unsaved. A node that had taken over on the images needed [a second fix](node-on-images-drops-real-disks-update.md).
