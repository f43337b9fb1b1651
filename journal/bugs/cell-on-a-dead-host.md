# After a placer's restart, a new cell was put on a dead host

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `a_new_cell_avoids_a_dead_host_before_its_repair_and_after_a_placers_restart` in `crates/pool/tests/pool/progress.rs`

**How it showed.** The dead host was the emptiest, and the cell could never be bootstrapped.

**Cause.** A new placer turned lost hosts into silent ones, and silent hosts counted as open.

**Fix.** A cell begins only on hosts that are up. A host stays lost until it is heard, though the wait before a repair still starts again.
