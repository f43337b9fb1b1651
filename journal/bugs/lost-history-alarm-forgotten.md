# The alarm for lost history was in no log or status, and a restart forgot it

- State: fixed
- Harm: minor
- Found by: an independent tester of the store
- Test: `lost_history_stays_an_alarm_through_restarts_and_new_disks_until_a_whole_copy_returns` in `crates/consensus/tests/protocol/disks.rs`, `a_gap_that_came_with_a_copy_is_kept_by_the_log_and_then_by_the_checkpoint` in `crates/store/tests/store/scrub.rs`

**How it showed.** One channel's file was deleted on all five while the node was away. After a rolling restart nobody was told.

**Cause.** The gap was closed, so nothing of the loss was stored, and the alarm was only an event in memory.

**Fix.** The gap stays, and every run of each replica raises the alarm from it: in the log, in `status` and as an event. It comes at once if all five have a gap there, and after ten minutes if one is away or cannot read. It ends when a whole copy turns up or the channel is pruned.

**Cost.** Gaps that overlap on all five keep their alarm even if the rows between them happen to be complete, since nothing can show that.
