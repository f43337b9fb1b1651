# With several nodes, one that could save nothing paged nobody

- State: fixed
- Harm: minor
- Found by: a tester of many nodes
- Test: "one node of several that is cut off from a zone" in `deploy/alerts.test.yml`

**How it showed.** A node was cut off from one zone, and a disk hung in another.

**Cause.** The alert counted the replicas that the node reached, whether or not they could save.

**Fix.** One rule counts, for each node, those that it reaches and that can save. `QuorumwatchNodeGone` and `QuorumwatchNodeHasNoSpare` use it.
