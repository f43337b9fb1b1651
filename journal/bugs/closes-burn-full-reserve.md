# The first closes used up the reserve of a full replica that lagged, and no channel could be closed after that

- State: fixed
- Harm: money
- Found by: an independent tester of the core
- Test: `a_close_logs_no_history_on_full_disks_which_mend_it_once_they_have_room` in `crates/consensus/tests/protocol/disks.rs`, `a_look_logs_no_newer_state_on_a_full_disk_while_three_others_have_room` in `crates/consensus/tests/protocol/disks.rs`

**How it showed.** Two disks were full while the others saved 1,450,000 HTLCs. A third replica stopped, and 60 channels were closed. Both reserves were gone within 8 s, ten closes never went out, and an HTLC of 3,000,000 sat was lost.

**Cause.** Every look and urgent fetch logged the history that came with a newer state. The reserve has room for the state alone.

**Fix.** A full disk takes the state with a gap in place of that history. While three others have room, its looks log no newer state at all.

**Cost.** Such a replica counts as damaged until it has room and has mended the gap. Meanwhile it leaves the HTLC outputs that only those rows explain to the replicas that saved them.
