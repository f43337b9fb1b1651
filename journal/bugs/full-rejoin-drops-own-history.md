# A rejoin on a full disk dropped the history of an update that it had flushed

- State: fixed
- Harm: money
- Found by: a tester who checked a record of requests
- Test: `a_rejoin_on_a_full_disk_keeps_the_history_of_the_update_that_it_had_flushed` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** Three machines lost power just after an update and returned on full disks. The other two disks were then lost, and a penalty missed that update's HTLC.

**Cause.** The update was still a tail. The rejoin replaced it by a peer's state, with a gap in place of the history.

**Fix.** The replica first settles its tail, if the copy shows it to be saved. From a copy that is further ahead, it keeps that update's row.
