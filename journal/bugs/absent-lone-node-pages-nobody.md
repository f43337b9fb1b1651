# A cluster's only node was down with open channels, and nobody was paged unless it had been seen in the last hour

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: "a lone node with channels pages, though it was never seen connected" in `deploy/alerts.test.yml`

**How it showed.** After a long blackout, or with a new Prometheus, neither `NodeGone` nor `NodeCutOff` fired.

**Cause.** `NodeGone` needed another node to be connected.

**Fix.** It fires whenever three replicas can save and `NodeCutOff` does not cover the case.
