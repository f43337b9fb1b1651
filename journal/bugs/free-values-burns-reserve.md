# Freeing many small values spent the reserve of full disks, and an HTLC was lost

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `the_reserve_takes_one_page_of_small_frees_and_every_large_one` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** `node free-values` for 1,700,000 values of 16 bytes left three full replicas with no reserve. They counted as hung, and no close went out.

**Cause.** A free counted as taking no log, and the operator's frees never looked at the room.

**Fix.** One rule covers a node's frees, the operator's and copies. Once only the reserve is left, it takes 4,096 frees of values under 16 KiB, whose records are more than a 256th of what they free. The count starts again with the process. The command keeps the replicas in step, and stops when no majority can go on.

**Cost.** More small values can be freed only after room is made, as by freeing large ones.
