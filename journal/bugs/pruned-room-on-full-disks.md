# A full disk never got the room of pruned channels back

- State: fixed
- Harm: stops
- Found by: an independent tester of the store
- Test: `a_disk_that_is_too_full_for_a_checkpoint_gets_pruned_room_back_and_then_goes_on` in `crates/store/tests/store/chores.rs`, `a_checkpoint_that_found_no_room_is_tried_again_though_the_disk_still_counts_as_full` in `crates/store/tests/store/full.rs`

**How it showed.** Five disks filled, and all channels were closed and pruned. The full replicas kept all of that history and refused puts until they were restarted.

**Cause.** A chore that found no room slept until there was some, and it was the one that deleted pruned files. It also heard of a pruning only from a checkpoint, which slept in the same way.

**Fix.** Deleting is a chore of its own, and on a full disk it hears of a pruning from the log. A checkpoint or a merge is tried again every 10 s however full the disk is.
