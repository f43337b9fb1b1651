# Newer stores that return with no proof, after a step on the backups, can leave the cluster behind until `accept-loss`

- State: open
- Harm: stops
- Found by: the fixes to reads and restores
- Test: `test_the_cluster_serves_once_all_five_newer_stores_are_back` in `faults/tests/test_behind_forks.py`

**How it showed.** With all five newer stores back, every update and close was refused, on untouched channels too.

**Cause.** By reading: the longer history wins the merge, and the running gateway's proof of the other one starts a setback that no store can end (`quorum/src/replica/setback.rs`).

**Tried.** Nothing yet.
