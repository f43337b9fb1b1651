# A data folder that was there already stayed open to every user

- State: fixed
- Harm: security
- Found by: an independent tester of the guards and limits
- Test: `test_a_data_folder_that_was_there_already_is_closed_to_others` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** In a mount point of mode 755, saved preimages lay in files that all could read.

**Cause.** Only a folder that the replica made got mode 700.

**Fix.** Every start takes the group's and others' rights from the folder, and refuses one that another user owns.

**Cost.** A mount point that belongs to root and is open to the replica's group must be given to the replica's user.
