# Three or more disks that go back in time unnoticed can publish a revoked commitment, if no proof comes before the close

- State: fixed
- Harm: revoked state
- Found by: the developers, and an independent tester of suspected losses
- Test: `test_five_restored_stores_refuse_and_the_real_disks_resume_in_any_order` in `faults/tests/test_old_disks.py`

**How it showed.** All five stores are restored across a reboot, the node has restarted, and no peer reconnects. After a minute, an HTLC of the backup has its revoked commitment published. An ordered close does not wait that minute. Nor does any close if one or two replicas stayed up, and were cut off while the three saved the update.

**Cause.** Every byte that the cluster can read is the same as after a blackout on current disks, when that close is owed.

**Fix.** A [durable witness](../durable-witness.md) exposes each restored store, and three lost stores never serve. We had thought that this took a counter in hardware, but any memory outside the restore will do. Three machines that are rolled back with both of their devices still pass, which [no design can prevent](../../docs/promises.md#what-no-design-can-fix).
