# An LDK node that had merely started on images published a revoked commitment after the real disks were back

- State: fixed
- Harm: revoked state
- Found by: a tester of the fixes for restores
- Test: `a_node_that_has_run_on_images_signs_no_old_commitment_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`

**How it showed.** It went on from the images' manager, and closed an adopted channel.

**Cause.** The start's entry outranked the real store's, and no guarded channel showed that.

**Fix.** A writer leaves at most one entry that was never acknowledged. So two of one writer that the newest does not lead to are a lost history, and the start fails with `Forked`. It [can be missed](ldk-start-on-backups-outranks-newer-store.md) if the node has run long on the images.
