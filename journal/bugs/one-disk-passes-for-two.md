# A witness on the store's own disk passed the mainnet check

- State: fixed
- Harm: revoked state
- Found by: a tester of the fit with outside software
- Test: `test_an_empty_store_is_refused_unless_its_witness_is_known_to_be_elsewhere` in `testing/faults/tests/test_witness_guard.py`

**How it showed.** `--check` passed two subvolumes of one btrfs, and two partitions of a disk with no serial number. Five such hosts were put back from snapshots, and an ordered close published a revoked commitment.

**Cause.** Two folders were one disk only if they had one device number or shared a serial number. Each subvolume has a device number of its own, which sysfs does not list. So the guard passed whatever it could not see.

**Fix.** The whole disks beneath both folders are compared by their places in sysfs, with the members of a btrfs found through its mount. Where there is no disk to see, as on ZFS or an overlay, an empty store is refused. A store in service goes on, with an alarm.
