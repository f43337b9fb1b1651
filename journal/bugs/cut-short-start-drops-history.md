# A start that was cut short while it replaced a lost manifest left the whole history in the folder that is set aside

- State: fixed
- Harm: money
- Found by: a developer, following a lead from reading
- Test: `a_start_that_is_cut_short_after_a_lost_manifest_loses_no_row` in `crates/store/tests/store/files.rs`

**How it showed.** `history/current` was damaged, and the start failed while it kept the young table's files. The next start opened an empty table, and 65 rows had to come from peers. With the same damage on all five, a penalty would have lacked those HTLCs.

**Cause.** The start moved all of `history/` to `damaged-1/`, made a new table, and then [brought the sound parts back](lost-manifest-drops-sound-rows.md). A later start saw no sign that this was unfinished.

**Fix.** The sound parts never leave. The young table's files are linked into `history/unread/` first, then set aside, and the new table is made last. Until then the table counts as damaged, so every start repeats the steps.
