# A restart that could not happen blocked the cell's drains, and ignored a pause

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `a_restart_that_cannot_happen_yields_to_a_pause_and_to_a_drain` in `crates/pool/tests/pool/progress.rs`

**How it showed.** One host's `--check` failed, or its witness folder was emptied. A drain then moved nothing and gave no reason. Once mended, the replica restarted during a pause.

**Cause.** A restart was kept as the cell's only work. The agent could not restart a replica whose folder in memory was gone.

**Fix.** Restarts are planned last in each turn, and never kept. The agent makes the folder again, and `pool status` names a replica whose `--check` fails.
