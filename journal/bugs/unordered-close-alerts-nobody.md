# A peer's force-close during an outage, or in place of a cooperative close, fired no alert

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_peers_force_close_in_a_negotiation_is_an_unordered_one` in `testing/faults/tests/test_monitoring.py`

**How it showed.** The counter read the same before and after a restart. In a negotiation it never rose.

**Cause.** It rose before the first scrape, so Prometheus saw no increase. And it counted only forced freezes, which a channel that is frozen already does not need.

**Fix.** The alert follows `quorumwatch_unordered_close_lately`, which is 1 for 30 minutes after a replica finds such a close. A peer's commitment on a channel that was to close cooperatively counts too.

**What stays.** The gauge is in memory. A replica that restarts finds a failed negotiation again until its channel is pruned, so two restarts can repeat that ticket.
