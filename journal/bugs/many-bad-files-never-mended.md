# Damage to hundreds of history files stopped a replica's mending and checkpoints for good

- State: fixed
- Harm: stops
- Found by: an independent tester of the store
- Test: `more_bad_files_than_the_table_has_runs_are_all_mended` in `crates/store/tests/store/chores.rs`, `an_emptying_that_fails_leaves_no_second_copy_of_the_rows` in `crates/store/tests/store/chores.rs`

**How it showed.** With a bit flipped in each of 600 files, a replica salvaged about 250 and stopped. Each further try made its history grow.

**Cause.** Each salvage added a run to the young table. At 250 a commit had to empty the table first, which failed at a bad page whose salvage needed a commit. A failed emptying also kept the rows that it had written again.

**Fix.** Salvages share a commit, and the last runs are kept for them alone. Emptying goes past bad pages of the archive, and drops its copies if it fails. A table refuses a run that its manifest could not count.
