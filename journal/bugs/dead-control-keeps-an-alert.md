# A dead control machine keeps `QuorumwatchReplicaDown` firing

- State: open
- Harm: minor
- Found by: a tester
- Test: `test_a_dead_control_keeps_no_alert_for_a_replica_that_is_rebuilt` in `testing/faults/tests/test_pool_alerts.py`

**How it shows.** Scrape a pool of six hosts and three controls with `deploy/pool-prometheus.yml`. Destroy a machine that is both a control and a host of the cell, let the pool repair it, and drain the dead host. All five replicas are ready, but Prometheus still scrapes the old address, and the alert fires after five minutes. If only a host dies, it clears.

**Cause.** The job joins the three placers' lists of targets, and Prometheus [keeps the last list](https://prometheus.io/docs/prometheus/latest/http_sd/) of one that fails. By reading, it stays until that placer returns or Prometheus restarts, and each later move adds an alert.

**Next.** Have the placers export each slot's holder, and alert only for targets that a live placer names.
