# No update is saved and nobody is paged, when the node is cut off from a zone and a third disk hangs

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: "a node that is cut off from a zone has no spare, and is stopped by a hung disk" in `deploy/alerts.test.yml`

**How it showed.** Under a real Prometheus, the cut raised no alert at all. With one hung disk more, no update was saved for 100 s, and only a ticket fired.

**Cause.** One rule counted the replicas that the node reaches, and another those that can save. None counted those that are both.

**Fix.** `QuorumwatchNodeCutOff` counts those, and `QuorumwatchNodeHasNoSpare` pages when only three are left.
