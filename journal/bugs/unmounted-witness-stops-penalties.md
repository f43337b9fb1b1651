# Witnesses' disks that were unmounted or hung kept their replicas from starting, and a cheat went unpunished

- State: fixed
- Harm: late penalty
- Found by: a tester of the fit with outside software
- Test: `a_misplaced_witness_is_neither_believed_nor_written_and_stops_only_an_empty_store` in `crates/store/tests/store/durable_witness.rs`, and `testing/faults/tests/test_witness_disks.py`

**How it showed.** Three mainnet machines rebooted, and their witnesses' disks did not mount. Each replica exited at every start, since the folder now lay on the store's device. No penalty went out in 144 blocks.

**Cause.** A start depended on the witness's folder: it refused one that was misplaced or another user's, and waited for ever on one that hung. The unit waited for a dead disk as long as the whole start may take. A running replica had the opposite fault, and made a new witness in the bare mount point.

**Fix.** The place is checked whenever the folder is taken, and a bad one counts as a device that fails. Only an empty store and `--check` refuse it. A start only reads the witness, for 5 s at most, and the unit gives the mount 20 s.

**Cost.** A store whose witness takes over 5 s to read counts as unwitnessed [until it answers](slow-witness-stops-a-sound-cluster.md).
