# The alerts about rollbacks. Each test counts every alert that has fired, so an extra one fails it too.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: one failed put raises nothing
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x20}
      - {series: 'quorumwatch_mark_period_seconds{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_marks_failing{instance="r0"}', values: 0x9 1 0x9}
      - {series: 'quorumwatch_mark_age_seconds{instance="r0"}', values: 0.9x9 1.9 0.9x9}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples: []

  - name: a bucket that is down pages
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x20}
      - {series: 'quorumwatch_mark_period_seconds{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_marks_failing{instance="r0"}', values: 0x4 1x15}
      - {series: 'quorumwatch_mark_age_seconds{instance="r0"}', values: 0.5x4 60+60x15}
      - {series: 'quorumwatch_marks_lapsed{instance="r0"}', values: 0x4 1x15}
      - {series: 'quorumwatch_marks_lapsed{instance="r1"}', values: 0x4 1x15}
      - {series: 'quorumwatch_marks_lapsed{instance="r2"}', values: 0x4 1x15}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QuorumwatchMarksFailing"}', value: 1}, {labels: '{alertname="QuorumwatchMarksLapsed"}', value: 1}]

  - name: a slow bucket is a ticket
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x20}
      - {series: 'quorumwatch_mark_period_seconds{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_marks_failing{instance="r0"}', values: 0x20}
      - {series: 'quorumwatch_mark_age_seconds{instance="r0"}', values: 0.5x4 4x15}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QuorumwatchMarksSlow"}', value: 1}]

  - name: a bucket that is emptied, restored or another's is a ticket
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x20}
      - {series: 'quorumwatch_mark_surprises{instance="r0"}', values: 0x4 1x15}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QuorumwatchMarksChanged"}', value: 1}]

  - name: a store that nothing vouches for, and an old image, both page
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x20}
      - {series: 'quorumwatch_awaits_attest{instance="r0"}', values: 0x4 1x15}
      - {series: 'quorumwatch_store_exposed{instance="r1"}', values: 0x4 1x15}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QuorumwatchAwaitsAttest"}', value: 1}, {labels: '{alertname="QuorumwatchRolledBack"}', value: 1}]

  - name: a witness that may share the store's disk is a ticket
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x20}
      - {series: 'quorumwatch_witness_misplaced{instance="r0"}', values: 0x4 1x15}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QuorumwatchWitnessMisplaced"}', value: 1}]

  - name: a mark that stays in the last bucket is a ticket
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x20}
      - {series: 'quorumwatch_mark_left_behind{instance="r0"}', values: 0x4 1x15}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QuorumwatchMarkLeftBehind"}', value: 1}]
