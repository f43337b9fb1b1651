# Each test checks which alerts fire, through Prometheus's own ALERTS series, so an extra one fails it too.
rule_files: [pool-alerts.yml]
evaluation_interval: 1m
tests:
  - name: a new placer, a drained host that is gone and two moves in a row raise nothing
    interval: 1m
    input_series:
      - {series: 'quorumwatch_pool_placer_elected{instance="p0"}', values: 1x20 stale}
      - {series: 'quorumwatch_pool_placer_elected{instance="p1"}', values: 0x22 1x100}
      - {series: 'quorumwatch_pool_cell{instance="p1",cluster="cell0"}', values: 1x120}
      - {series: 'quorumwatch_trusted{instance="r0",cluster="cell0"}', values: 1x120}
      - {series: 'quorumwatch_pool_host_up{host="a0"}', values: 0x120}
      - {series: 'quorumwatch_pool_host_replicas{host="a0"}', values: 0x120}
      - {series: 'quorumwatch_pool_host_draining{host="a0"}', values: 1x120}
      - {series: 'quorumwatch_pool_moving{cluster="cell0",slot="0",generation="1"}', values: 1x50 stale}
      - {series: 'quorumwatch_pool_moving{cluster="cell0",slot="1",generation="1"}', values: _x50 1x50 stale}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[2h])', eval_time: 2h, exp_samples: []}

  - name: each trouble is told once for its own cell, however many placers see it
    interval: 1m
    input_series:
      - {series: 'quorumwatch_pool_placer_elected{instance="p0"}', values: 1x400}
      - {series: 'quorumwatch_pool_paused{instance="p0"}', values: 1x400}
      - {series: 'quorumwatch_pool_cell{instance="p0",cluster="cell0"}', values: 1x400}
      - {series: 'quorumwatch_trusted{instance="r0",cluster="cell0"}', values: 1x400}
      - {series: 'quorumwatch_pool_cell{instance="p0",cluster="cell1"}', values: 1x400}
      - {series: 'quorumwatch_pool_cell{instance="p1",cluster="cell1"}', values: 1x400}
      - {series: 'quorumwatch_pool_host_up{host="a0"}', values: 0x400}
      - {series: 'quorumwatch_pool_host_replicas{host="a0"}', values: 4x400}
      - {series: 'quorumwatch_pool_move_waits{cluster="cell0"}', values: 0x400}
      - {series: 'quorumwatch_pool_move_waits{cluster="cell2"}', values: 1x400}
      - {series: 'quorumwatch_pool_moving{cluster="cell3",slot="0",generation="1"}', values: 1x400}
      - {series: 'quorumwatch_pool_lacks_standby{cluster="cell4",zone="a"}', values: 1x400}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 390m
        exp_samples:
          - {labels: '{alertname="QuorumwatchCellAbsent",cluster="cell1"}', value: 1}
          - {labels: '{alertname="QuorumwatchMoveWaits",cluster="cell2"}', value: 1}
          - {labels: '{alertname="QuorumwatchMoveStuck",cluster="cell3"}', value: 1}
          - {labels: '{alertname="QuorumwatchStandbyUsed",cluster="cell4"}', value: 1}
          - {labels: '{alertname="QuorumwatchHostSilent"}', value: 1}
          - {labels: '{alertname="QuorumwatchPoolPaused"}', value: 1}

  - name: placers that have lost etcd, and then are gone themselves, page all along
    interval: 1m
    input_series:
      - {series: 'quorumwatch_pool_placer_elected{instance="p0"}', values: 0x10 stale}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: &no_placer [{labels: '{alertname="QuorumwatchNoPlacer"}', value: 1}]
      - {expr: *firing, eval_time: 2h, exp_samples: *no_placer}

  - name: a dead host is still told once its replicas are made again, since its zone has lost a standby
    interval: 1m
    input_series:
      - {series: 'quorumwatch_pool_placer_elected{instance="p0"}', values: 1x200}
      - {series: 'quorumwatch_pool_host_up{host="a0"}', values: 0x200}
      - {series: 'quorumwatch_pool_host_replicas{host="a0"}', values: 1x10 0x190}
      - {series: 'quorumwatch_pool_host_draining{host="a0"}', values: 0x200}
    promql_expr_test:
      - {expr: *firing, eval_time: 3h, exp_samples: [{labels: '{alertname="QuorumwatchHostSilent"}', value: 1}]}
