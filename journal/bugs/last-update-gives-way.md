# After all five stores were restored with no proof, the last update can give way to a fork, and its revoked commitment be published

- State: open
- Harm: revoked state
- Found by: the fixes to reads and restores
- Test: `test_the_last_update_before_a_restore_does_not_give_way_to_a_fork` in `faults/tests/test_behind_forks.py`

**How it showed.** A step was saved on the backups, and all five newer stores then returned. The channel that had been updated last was closed at a revoked commitment.

**Cause.** A receipt waits for the next flush, so the newest update is still a tail on disk. The comparison of two histories looks only at saved states, and the merge drops the tail (`quorum/src/replica/forks.rs`).

**Tried.** Nothing yet. A tail that a merge drops for another update should mark the fork, unless it is known to have been outranked. Flushing receipts soon would only narrow it.
