# Read errors that lasted over 20 s deleted sound history

- State: fixed
- Harm: money
- Found by: an independent tester of suspected losses
- Test: `archived_rows_come_back_after_read_errors_that_outlast_any_patience` in `crates/store/tests/store/read_errors.rs`, `a_bad_sector_hides_its_own_block_of_history_for_as_long_as_it_fails` in `crates/store/tests/store/read_errors.rs`, `a_start_waits_for_a_file_of_which_nothing_can_be_read` in `crates/store/tests/store/read_errors.rs`

**How it showed.** Reads of one channel's file failed for 120 s on all five. Its rows were dropped, and a cheat kept 1,500,003 sat.

**Cause.** A block was given up after a fixed wait, whether or not any peer had its rows, and was never read again. A start did the same with manifests, catalogs and whole files.

**Fix.** What cannot be read leaves the table as before, but stays on the disk, listed in the history's head with its own gaps. It is tried every second, and taken back when it reads. It is deleted only once a checkpoint holds its rows. A start never gives up a file of which nothing can be read.

**Cost.** A start waits for the operator if a small file, such as a manifest, has gone bad for good since the last scrub. If a start cannot read a file's index or the head, the rows come back later, but all of history stays a gap until a peer fills it.
