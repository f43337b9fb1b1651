# Prometheus alert rules for one cluster, scraped as job "quorumwatch".
# docs/operations.md says what each metric means, and docs/runbook.md what to do.
groups:
  - name: quorumwatch
    rules:
      # A replica that cannot be scraped has no series, so it counts as not trusted.
      - record: quorumwatch:trusted_replicas
        expr: sum(quorumwatch_trusted) or vector(0)

      - alert: QuorumwatchNoMajority
        expr: quorumwatch:trusted_replicas < 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} of 5 replicas are up and trusted, so updates and closes are waiting.
          action: Run `quorumwatch status`. It names the replicas to bring back.

      - alert: QuorumwatchNoSpareReplica
        expr: quorumwatch:trusted_replicas == 3
        for: 5m
        labels: {severity: page}
        annotations:
          summary: One more failure will stop updates and closes.
          action: Bring a replica back before any maintenance.

      - alert: QuorumwatchReplicaDown
        expr: up{job="quorumwatch"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down."
          action: Start it, or replace the machine.

      - alert: QuorumwatchReplicaDoubted
        expr: quorumwatch_trusted == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not finished rejoining."
          action: Run `quorumwatch status` to see whom it waits for.
