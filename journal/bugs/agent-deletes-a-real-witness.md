# An agent deleted a real durable witness whose disk was mounted late

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `test_a_refusal_spares_a_witness_whose_disk_was_mounted_meanwhile` in `testing/faults/tests/test_pool_disks.py`

**How it showed.** After a blackout an agent started before its disks were mounted. With every real disk back, the cell asked for `attest`.

**Cause.** When the empty stand-in was refused, the agent deleted whatever then lay at the witness's path.

**Fix.** It marks each witness that it makes for a successor, on that witness's own disk, and deletes only marked ones. Acceptance removes the marks.
