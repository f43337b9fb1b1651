# As installed, a static backup that could not be written alerted nobody

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `testing/faults/tests/test_monitoring.py`

**How it showed.** The backup lacked a channel, and only one line in the gateway's log said so.

**Cause.** Only the gateway's own metrics had it. Its unit served none, and no rule read them.

**Fix.** Every writer [tells the replicas](../monitoring.md), so `status` warns and `QuorumwatchBackupFailing` fires.
