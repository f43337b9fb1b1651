rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a cluster that cannot be scraped at all has no majority
    interval: 1m
    input_series: []
    alert_rule_test:
      - eval_time: 1m
        alertname: QuorumwatchNoMajority
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Only 0 of 5 replicas are up and trusted, so updates and closes are waiting.
              action: Run `quorumwatch status`. It names the replicas to bring back.
