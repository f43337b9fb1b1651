# A dead control machine keeps `QuorumwatchReplicaDown` firing

- State: seen
- Harm: minor
- Found by: a tester
- Test: none yet

**How it shows.** Scrape a pool of six hosts and three controls with `deploy/pool-prometheus.yml`. Destroy a machine that is both a control and a host of the cell, let the pool repair it, and drain the dead host. All five replicas are ready, but Prometheus still scrapes the old address, and the alert fires after five minutes. If only a host dies, it clears.

**Cause.** The job joins the three placers' lists of targets, and Prometheus [keeps the last list](https://prometheus.io/docs/prometheus/latest/http_sd/) of one that fails. By reading, it stays until that placer returns or Prometheus restarts, and each later move adds an alert.

**Next.** Have the placers export each slot's holder, and alert only for targets that a live placer names.
