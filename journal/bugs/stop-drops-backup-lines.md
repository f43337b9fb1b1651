# A writer that stops while its backup is being read leaves openings and peers' names out of it

- State: fixed
- Harm: lost data
- Found by: a developer's benchmark with a million channels, and a review
- Test: `test_a_gateway_that_is_stopped_first_writes_what_it_owes` in `testing/faults/tests/test_backup_writes.py`

**How it showed.** Short-lived writers left 54 openings out. The next start adds those from the cluster, but the cluster does not know the peers' names, so those were gone.

**Cause.** A line waits while the whole file is read, at each start and every hour. That takes seconds at a million channels, and a writer that was dropped waited for one. The gateway might not wait at all, since threads that it does not join hold clones of its writer.

**Fix.** A writer waits until its lines are written or the disk fails, and logs an error if it gives up after 30 s. The gateway waits in the same way before it exits.

**Left.** A process that is killed still loses the names that it has not written. No call waits for the backup.
