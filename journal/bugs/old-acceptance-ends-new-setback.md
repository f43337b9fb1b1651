# An `accept-loss` for an earlier loss ended a later one, and a revoked commitment was published

- State: fixed
- Harm: revoked state
- Found by: an independent tester of suspected losses
- Test: `test_the_end_of_one_loss_does_not_end_a_second_on_older_images` in `testing/faults/tests/test_behind_salvage.py`

**How it showed.** A loss was accepted. Later all five stores were restored from a backup older than that, and `status` said BEHIND. With the first newer store back it said SERVING, and a channel closed at a revoked commitment. A first loss that had ended with its stores' return did the same.

**Cause.** Setbacks were numbered by counting, so the backup used the number 1 again, and two setbacks of one number merged as one.

**Fix.** A setback's number now holds a rank and a name, which is a hash of the replicas' incarnations. Only setbacks of one name share an ending. An open one that meets an ended one of a higher rank is ranked above it. A setback that is still open after all five machines have rebooted takes a new name, since the stores may be backups from its time. No format changes.

**Cost.** Stores that had returned before such a blackout no longer count, so three others must return. A replica that slept from one setback until the end of the next opens the first again. [An old store](old-store-reopens-setback.md) no longer does.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
