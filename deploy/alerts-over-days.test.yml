# The tests that span days, which would take minutes if the rules ran every 30 s.
rule_files: [alerts.yml]
evaluation_interval: 1h
tests:
  - name: disks that fill are a ticket days ahead, and then a page
    interval: 1h
    input_series:
      - {series: 'quorumwatch_disk_size_bytes{instance="r2"}', values: 1000x100}
      - {series: 'quorumwatch_disk_available_bytes{instance="r2"}', values: 1000-10x100}
      - {series: 'quorumwatch_disk_size_bytes{instance="r3"}', values: 1000x100}
      - {series: 'quorumwatch_disk_available_bytes{instance="r3"}', values: 500x100}
    promql_expr_test:
      - {expr: &disks 'count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~".*Disk.*"})', eval_time: 20h, exp_samples: []}
      - expr: *disks
        eval_time: 40h
        exp_samples: [&filling {labels: '{alertname="QuorumwatchDiskFilling",instance="r2"}', value: 1}]
      - expr: *disks
        eval_time: 97h2m
        exp_samples: [*filling, {labels: '{alertname="QuorumwatchDiskNearlyFull",instance="r2"}', value: 1}]

  - name: history that grows steadily is a ticket four weeks ahead
    interval: 1h
    input_series:
      - {series: 'quorumwatch_disk_size_bytes{instance="r2"}', values: 800x400}
      - {series: 'quorumwatch_disk_available_bytes{instance="r2"}', values: 800-1x400}
    promql_expr_test:
      - {expr: *disks, eval_time: 120h, exp_samples: []}
      - {expr: *disks, eval_time: 140h, exp_samples: [*filling]}

  - name: damage that each of two starts finds, over a day apart, is a ticket for a day after the second
    interval: 1h
    input_series:
      - {series: 'quorumwatch_store_damage_found{instance="r1"}', values: 1x60}
      - {series: 'quorumwatch_store_scrubs{instance="r1"}', values: 0+20x29 0+20x30}
      - {series: 'quorumwatch_store_damage_found{instance="r2"}', values: 0x60}
      - {series: 'quorumwatch_store_scrubs{instance="r2"}', values: 0+20x29 0+20x30}
    promql_expr_test:
      - expr: &damaged 'count by (instance) (ALERTS{alertname="QuorumwatchStoreDamaged", alertstate="firing"})'
        eval_time: 32h
        exp_samples: [{labels: '{instance="r1"}', value: 1}]
      - {expr: *damaged, eval_time: 28h, exp_samples: []}
      - {expr: *damaged, eval_time: 56h, exp_samples: []}
