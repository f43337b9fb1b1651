# Another user's link in the witness folder made a replica overwrite its own seed

- State: fixed
- Harm: security
- Found by: an independent tester of the guards and limits
- Test: `test_a_replica_writes_through_no_link_in_its_witness_folder` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** After a reboot, another user had made the folder under `/dev/shm` first. The replica wrote its witness through the link.

**Cause.** Neither the folder's owner nor its entries were checked. A forged witness could have vouched for an old disk in the same way.

**Fix.** The folder is first closed to others. It, the folders above it and its entries must then belong to the replica's user or to root, and no entry may be a link. A folder that the whole host shares, such as `/dev/shm` itself, is refused and not closed. That has no test, since a failing one would close the host's folder.

**Cost.** Whoever makes that folder first can keep the replica from starting, until the operator removes it. The units put it under `/run`, where only root can.
