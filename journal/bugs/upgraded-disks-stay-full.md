# Disks that had filled under 0.5.0 stayed full after their values were freed

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `frees_give_room_back_on_a_disk_that_filled_with_no_headroom` in `crates/store/tests/store/way_out.rs`

**How it showed.** Half of 260 MiB of values were freed after the upgrade, and no room came back.

**Cause.** Only a checkpoint sets the headroom by, and a full disk has no room for that.

**Fix.** A reclaim with no headroom deletes a file of the reserve, if a spare segment can stand in for it. That segment then counts as reserve.

**Cost.** A disk with neither headroom nor a spare segment keeps its reserve for closes, and needs 8 MiB from the operator.
