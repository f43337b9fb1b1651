# When the witness's disk did not mount, the witness moved to the root disk in silence

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fit with outside software
- Test: `test_no_witness_is_written_in_the_bare_mount_point_of_its_disk` in `testing/faults/tests/test_witness_guard.py`

**How it showed.** A mainnet replica with its store on a data disk rebooted without its witness's disk. It rejoined, wrote a new witness in the bare mount point, and `status` said nothing. A backup of the root and data disks was then a whole image.

**Cause.** A folder was misplaced only in memory or on the store's disk, and the root disk is neither.

**Fix.** The store notes the witness's folder and where its file system begins. The same folder on a file system that begins higher up is a bare mount point, and is neither believed nor written. Refusing the root disk outright would have stopped hosts that keep the witness there on purpose.
