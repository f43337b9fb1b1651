# A data folder that was there already stays open to every user

- State: open
- Harm: security
- Found by: the guards and limits
- Test: `test_a_data_folder_that_was_there_already_is_closed_to_others` in `faults/tests/test_operator_hosts.py`

**How it showed.** In a mount point of mode 755, saved preimages lay in files that all could read.

**Cause.** Only a folder that the replica made got mode 700.

**Tried.** Nothing yet.
