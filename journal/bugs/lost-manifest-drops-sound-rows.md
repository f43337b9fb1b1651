# A history that lost its manifest gave up every row of its young table

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `a_history_that_loses_its_manifest_keeps_its_rows_without_the_folder_that_is_set_aside` in `crates/store/tests/store/files.rs`

**How it showed.** One bit of `history/current` was flipped on all five stopped replicas. Each moved its sound files to `damaged-1/`, which the runbook says to delete, and 50 of 50 revoked HTLCs were not taken.

**Cause.** The engine opens no table without its manifest, and the store relied on peers for those rows. `history/unread/` was set aside with them.

**Fix.** Each file is linked into `history/unread/`, which stays too, and the salvage writes its rows to the new table. All 50 HTLCs are taken. History is still a gap, since nothing shows that no file is missing, so the same fault on all five raised [a false alarm](five-gaps-condemn-whole-history.md).

**Cost.** The young table is written once more. For a store before 0.3.0 whose manifest is lost, that is all of its history, unless peers give the rows first.
