# A node that reached too few replicas paged nobody

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a node that loses three replicas pages` in `deploy/alerts.test.yml`

**How it showed.** A firewall cut the node off from three replicas. No update was saved for 90 s, and no alert was even pending.

**Cause.** No metric said whether the node reaches a replica.

**Fix.** `node_connected` does, and an alert pages when fewer than three replicas have it.

**Cost.** A node that is stopped on purpose pages too, for an hour.
