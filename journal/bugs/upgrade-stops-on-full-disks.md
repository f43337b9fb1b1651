# Replicas that were upgraded on full disks never started, and punished no cheat

- State: fixed
- Harm: late penalty
- Found by: a tester who worked from public reports
- Test: `an_earlier_releases_store_is_upgraded_with_no_free_block` in `crates/store/tests/store/way_out.rs`

**How it showed.** `--check` passed on five disks with no free block. The upgraded replicas then only logged that they were waiting for the disk.

**Cause.** An upgrade first writes the identity as a new file.

**Fix.** With no room, the two copies are overwritten in place, one after the other. A file system that needs room even for that, such as ZFS, still makes the start wait.
