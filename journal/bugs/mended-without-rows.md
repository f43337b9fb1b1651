# A replica called its history mended, with no rows, when its peers could not read theirs just then

- State: fixed
- Harm: money
- Found by: an independent tester of the store
- Test: `peers_that_cannot_read_just_now_close_no_gap_and_raise_no_alarm` in `crates/consensus/tests/protocol/disks.rs`, `a_gap_that_waits_for_an_absent_replica_holds_up_no_other_and_is_an_alarm_after_ten_minutes` in `crates/consensus/tests/protocol/disks.rs`

**How it showed.** A replica restarted without its history while the four others' reads failed for 2 s, or while they were still opening the history of 0.2.0. It logged that it was mended, and two new disks copied from it. Cheats then kept 60 and 225 million sat.

**Cause.** A failed read was answered as a gap, and four answers with a gap closed the asker's own for good.

**Fix.** Only a whole copy closes a gap. Any other stretch stays stored as a gap and is asked for again, and an answer says whether it may yet improve. A gap that never closes must not stop rejoins, so a copy that has stood at one for 5 s takes the state and logs the same gap for itself.

**Cost.** A rejoin waits 5 s for each page of channels with such a gap. The log has a new kind of record, which 0.3.0 refuses until a checkpoint has passed it. A replica that still runs 0.3.0 still gives its own gaps up.
