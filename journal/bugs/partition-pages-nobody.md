# A total partition paged nobody

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `five trusted replicas that reach nobody have no majority` in `deploy/alerts.test.yml`

**How it showed.** With every replica cut off, a real Prometheus sent no page in 90 s.

**Cause.** The rule counted trusted replicas, connected or not.

**Fix.** One that reaches fewer than two others no longer counts.
