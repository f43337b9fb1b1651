# Nobody was paged when the only replica that reached the chain was cut off from its peers

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `the only replica that reaches the chain is cut off from its peers` in `deploy/alerts.test.yml`

**How it showed.** Under a real Prometheus, two zones lost their Bitcoin nodes and their link to the third. A page came only once a claim was near its deadline.

**Cause.** The rule counted a replica that has no majority, and so can send nothing.

**Fix.** It leaves those out, as `status` does.
