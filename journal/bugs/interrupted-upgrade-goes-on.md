# An interrupted `pool upgrade` went on for 8 s, and reached a majority

- State: fixed
- Harm: wrong answer
- Found by: a tester of pools
- Test: `at_most_one_restart_follows_the_end_of_an_upgrade` in `crates/pool/tests/pool/progress.rs`

**How it showed.** After Ctrl-C at the first restart, three more replicas restarted.

**Cause.** The command's leave to restart covered every replica, and lasted as long as its lease.

**Fix.** The command grants one slot of each cell at a time. That holds however it ends.
