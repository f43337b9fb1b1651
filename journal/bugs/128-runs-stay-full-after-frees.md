# With values on half of the disk, the replicas could stay full even after every value was freed

- State: fixed
- Harm: stops
- Found by: an independent tester of the store
- Test: `frees_wait_for_no_merge_at_the_most_runs` in `crates/store/tests/store/values.rs`

**How it showed.** Disks of 1,000 MiB held 590 MiB of values, which left no room for a merge. After about 150 checkpoints puts were refused. All values were then freed, and three replicas kept their files and refused updates, also after a restart.

**Cause.** At 128 runs every commit to `records/` first merged the whole table, with the freed values still in it. That held for the commits that make room too.

**Fix.** Frees may take the table to 224 runs with no merge, and rewriting files may take it to 192. A file with nothing current is dropped at any count. Checkpoints still wait at 128, so such a disk counts as full until values are freed or it is enlarged.
