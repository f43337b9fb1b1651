# Another user's link in the witness folder makes a replica overwrite its own seed

- State: open
- Harm: security
- Found by: the guards and limits
- Test: `test_a_replica_writes_through_no_link_in_its_witness_folder` in `faults/tests/test_operator_hosts.py`

**How it showed.** After a reboot, another user had made the folder under `/dev/shm` first. The replica wrote its witness through the link.

**Cause.** Neither the folder's owner nor its entries were checked.

**Tried.** Nothing yet.
