# A dead host raised no alert once its replicas were made again

- State: fixed
- Harm: minor
- Found by: a tester of pools
- Test: the last in `deploy/pool-alerts.test.yml`

**How it showed.** In the sample layout a zone was left with no standby, and nothing said so.

**Cause.** The alert on a silent host asked that it hold replicas.

**Fix.** The alert and `pool status` name every silent host until the operator drains it.
