# Alert rules for a pool, beside alerts.yml, which covers each cell under its label `cluster`.
# Placers are scraped as job "quorumwatch-pool". All of them give the same figures. docs/pool.md says what to do.
groups:
  - name: quorumwatch-pool
    rules:
      # alerts.yml forgets a cluster an hour after its targets have gone, and knows none that never had any.
      - alert: QuorumwatchCellAbsent
        expr: max by (cluster) (quorumwatch_pool_cell) unless on (cluster) quorumwatch_trusted
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No replica of {{ $labels.cluster }} is being scraped, so it may guard nothing.
          action: Run `quorumwatch status --cell {{ $labels.cluster }}`.

      - alert: QuorumwatchNoPlacer
        expr: absent(quorumwatch_pool_placer_elected == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No placer is elected, so no dead host is made good.
          action: Check etcd and the placer on each control machine.

      - alert: QuorumwatchHostSilent
        expr: >
          max by (host) (quorumwatch_pool_host_up) == 0
          unless (max by (host) (quorumwatch_pool_host_draining) == 1 and max by (host) (quorumwatch_pool_host_replicas) == 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The agent on {{ $labels.host }} does not report.
          action: Bring the host back. If it is gone for good, drain it and add another.

      - alert: QuorumwatchMoveWaits
        expr: max by (cluster) (quorumwatch_pool_move_waits) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A replica of {{ $labels.cluster }} should move, and cannot.
          action: Run `quorumwatch pool status`, which says why.

      - alert: QuorumwatchMoveStuck
        expr: max by (cluster, slot, generation) (quorumwatch_pool_moving)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: A move of {{ $labels.cluster }} has not ended in an hour, and the cell's next repair waits for it.
          action: Read the new replica's log. To try another host, drain that one.

      - alert: QuorumwatchStandbyUsed
        expr: max by (cluster, zone) (quorumwatch_pool_lacks_standby)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} has no standby in zone {{ $labels.zone }}."
          action: Run `quorumwatch pool renew`, and copy the bundles that it names.

      - alert: QuorumwatchPoolPaused
        expr: max(quorumwatch_pool_paused) == 1
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: The pool has been paused for six hours, and repairs nothing.
          action: Run `quorumwatch pool pause --cancel`.
