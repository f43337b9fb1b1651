# A checkpoint took the last room, so freeing a third of the values left the disks full

- State: fixed
- Harm: stops
- Found by: a tester of the store
- Test: `scattered_frees_give_room_back_with_no_free_block` in `crates/store/tests/store/way_out.rs`

**How it showed.** After 134 MiB of scattered values were freed, up to four replicas stayed full with under 4 MiB free.

**Cause.** Giving back the waste in a file takes room for the rest of it, and a checkpoint had written files until there was none.

**Fix.** Before a checkpoint files any value, it sets by a file that only a reclaim may free.

**Cost.** 8 MiB in each store that has values.
