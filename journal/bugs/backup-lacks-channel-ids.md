# The manual said that the seed and the birth recover a peer's close, but that also takes the channel's id

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: none, since only the manual was wrong

**How it showed.** Two channels under one seed and birth had different payment keys, and their ids were in no file of the backup. With all five stores lost, nothing that the peers' closes paid could be spent.

**Cause.** A channel's keys also derive from its id, which is 64 random bits.

**Fix.** [The manual](../../docs/operations.md#backups) says so, and has the list of ids kept with the backup.

**Left.** An id that is newer than that list is lost with the five stores, unless the node has it. That is past the covered faults.
