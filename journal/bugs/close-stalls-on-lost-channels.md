# `close --file` stalled on channels with a proven loss, left sound ones open, and blamed the majority

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_a_close_of_many_channels_ends_at_once_with_the_true_cause` in `testing/faults/tests/test_behind_salvage.py`

**How it showed.** After `accept-loss`, with 1,500 such channels among 1,650, `close` waited out its timeout, froze 97, and reported "no majority answered in time" for the rest.

**Cause.** It retried `ClusterBehind`, so those channels kept their places among the 1,024 in flight.

**Fix.** It reports that refusal at once.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
