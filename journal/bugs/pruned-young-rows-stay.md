# The newest history of pruned channels kept its room on a quiet cluster

- State: fixed
- Harm: minor
- Found by: an independent tester of the store
- Test: `a_pruned_channel_s_young_rows_go_with_no_further_checkpoint` in `crates/store/tests/store/chores.rs`

**How it showed.** Six busy channels were pruned. 200 s later each replica still held their 39 to 52 MiB.

**Cause.** The young table was emptied only when it held eight checkpoints.

**Fix.** It is also emptied once an eighth of it belongs to pruned channels, and an emptying that fails is tried again without waiting for a checkpoint.

**Cost.** The young table is read once after each pruning, and after a start.
