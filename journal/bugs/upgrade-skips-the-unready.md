# `pool upgrade` could not apply the setting that mends a cell

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `an_upgrade_mends_a_full_cell_one_replica_at_a_time` in `crates/pool/tests/pool/progress.rs`, and `test_an_upgrade_raises_the_budget_of_a_full_cell` in `testing/faults/tests/test_pool_upgrades.py`

**How it showed.** A full cell stayed stopped after its budget was raised, and a replica could not be given a new Bitcoin node.

**Cause.** Placer and agent both asked for five ready replicas, the one to be mended among them.

**Fix.** Both use [the rule for sparing a replica](two-failed-replicas-stay.md). A full replica may be the third voter, so it restarts only beside four trusted ones.
