# After a blackout, an LDK node's removals freed no room

- State: fixed
- Harm: minor
- Found by: a tester of the fixes
- Test: `removals_free_room_after_a_blackout` in `crates/ldk/tests/node/restores.rs`, `a_removal_frees_room_after_a_blackout` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** A nearly full store was emptied after the start. Three of the next four writes failed as full, and the node declined forwards. 0.5.0 did not have this.

**Cause.** A [trial](../ldk-images.md#two-histories-of-the-store) erases nothing, and lack of room ended it only after the write had failed.

**Fix.** The node counts what the cluster holds for a trial. It ends the trial before the write that would take that to nine tenths of its quota, or of the one that the cluster grants. A large write first waits for the erasures.

**Cost.** A store that full [keeps only one history](ldk-two-acting-histories-keep-one.md) after a run on images.

**Since then.** [Trials are gone](../ldk-images.md#merging-them-which-was-removed), so a removal always frees its room.
