# Each test checks which alerts fire, through Prometheus's own ALERTS series, so an extra one fails it too.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a healthy cluster with one quick restart raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="quorumwatch",instance="r0"}', values: 1x150 0 0 1x30}
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x150 stale 0 1x30}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x180}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x180}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x180}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x180}
      - {series: 'quorumwatch_lag_seconds{instance="r0"}', values: 0.2x152 90 0.2x30}
      - {series: 'quorumwatch_chain_reachable{instance="r0"}', values: 1x180}
      - {series: 'quorumwatch_chain_height{instance="r0"}', values: 100+1x180}
      - {series: 'quorumwatch_chain_height{instance="r1"}', values: 99+1x180}
      - {series: 'quorumwatch_writer_epoch{instance="r0"}', values: 1x150 2x30}
      - {series: 'quorumwatch_certificate_expiry_timestamp_seconds{instance="r0"}', values: 9000000x180}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: []}

  - name: a cluster that cannot be scraped at all has no majority
    interval: 1m
    input_series: []
    alert_rule_test:
      - eval_time: 1m
        alertname: QuorumwatchNoMajority
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Only 0 of 5 replicas are up, connected, trusted and able to write, so updates or closes are waiting.
              action: Run `quorumwatch status`. It names the replicas to bring back.

  - name: five trusted replicas that reach nobody have no majority
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x5}
      - {series: 'quorumwatch_live_peers{instance="r0"}', values: 4 0x4}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x5}
      - {series: 'quorumwatch_live_peers{instance="r1"}', values: 4 0x4}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x5}
      - {series: 'quorumwatch_live_peers{instance="r2"}', values: 4 0x4}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x5}
      - {series: 'quorumwatch_live_peers{instance="r3"}', values: 4 0x4}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x5}
      - {series: 'quorumwatch_live_peers{instance="r4"}', values: 4 0x4}
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuorumwatchNoMajority", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a node that loses three replicas pages
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x9}
      - {series: 'quorumwatch_node_connected{instance="r0"}', values: 1 0x8}
      - {series: 'quorumwatch_node_connected{instance="r1"}', values: 1 0x8}
      - {series: 'quorumwatch_node_connected{instance="r2"}', values: 1 0x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="QuorumwatchNodeCutOff"}', value: 1}]

  - name: one of several nodes pages if it has channels and reaches too few replicas
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x9}
      - {series: 'quorumwatch_node_writer_connected{instance="r0",node_id="a"}', values: 1x9}
      - {series: 'quorumwatch_node_channels_open{instance="r0",node_id="a"}', values: 5x9}
      - {series: 'quorumwatch_node_writer_connected{instance="r0",node_id="b"}', values: 0x9}
      - {series: 'quorumwatch_node_channels_open{instance="r0",node_id="b"}', values: 0x9}
    promql_expr_test:
      - expr: count by (node_id) (ALERTS{alertstate="firing", alertname="QuorumwatchNodeGone"})
        eval_time: 4m
        exp_samples: [{labels: '{node_id="a"}', value: 1}]

  - name: a lone node with channels pages, though it was never seen connected
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x9}
      - {series: 'quorumwatch_node_connected{instance="r0"}', values: 0x9}
      - {series: 'quorumwatch_node_writer_connected{instance="r0",node_id="a"}', values: 0x9}
      - {series: 'quorumwatch_node_channels_open{instance="r0",node_id="a"}', values: 5x9}
    promql_expr_test:
      - expr: count by (node_id) (ALERTS{alertstate="firing", alertname="QuorumwatchNodeGone"})
        eval_time: 3m
        exp_samples: [{labels: '{node_id="a"}', value: 1}]

  - name: an unordered close is told, though no counter was seen to rise
    interval: 1m
    input_series:
      - {series: 'quorumwatch_unordered_close_lately{instance="r0",reason="funding_spent"}', values: 1x3 0x5}
      - {series: 'quorumwatch_unordered_close_lately{instance="r1",reason="funding_spent"}', values: 1x9}
    promql_expr_test:
      - expr: count by (reason) (ALERTS{alertstate="firing", alertname="QuorumwatchUnorderedClose"})
        eval_time: 2m
        exp_samples: [{labels: '{reason="funding_spent"}', value: 1}]
      - expr: ALERTS{alertname="QuorumwatchUnorderedClose"}
        eval_time: 6m
        exp_samples: []

  - name: one node of several that is cut off from a zone has no spare, and is stopped by a hung disk
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x14}
      - {series: 'quorumwatch_node_writer_connected{instance="r0",node_id="b"}', values: 0x14}
      - {series: 'quorumwatch_node_writer_connected{instance="r1",node_id="b"}', values: 0x14}
      - {series: 'quorumwatch_node_writer_connected{instance="r2",node_id="b"}', values: 1x14}
      - {series: 'quorumwatch_node_writer_connected{instance="r3",node_id="b"}', values: 1x14}
      - {series: 'quorumwatch_node_writer_connected{instance="r4",node_id="b"}', values: 1x14}
      - {series: 'quorumwatch_node_channels_open{instance="r0",node_id="b"}', values: 1x14}
      - {series: 'quorumwatch_disk_hung{instance="r2"}', values: 0x9 1x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorumwatchNodeHasNoSpare"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 14m
        exp_samples: [{labels: '{alertname="QuorumwatchNodeGone"}', value: 1}]

  - name: a node that is cut off from a zone has no spare, and is stopped by a hung disk
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x14}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x14}
      - {series: 'quorumwatch_node_connected{instance="r0"}', values: 1x14}
      - {series: 'quorumwatch_node_connected{instance="r1"}', values: 1x14}
      - {series: 'quorumwatch_node_connected{instance="r2"}', values: 0x14}
      - {series: 'quorumwatch_node_connected{instance="r3"}', values: 0x14}
      - {series: 'quorumwatch_node_connected{instance="r4"}', values: 1x14}
      - {series: 'quorumwatch_disk_hung{instance="r0"}', values: 0x9 1x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="QuorumwatchNodeHasNoSpare"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="QuorumwatchNodeCutOff"}', value: 1}]

  - name: a replica that has reached no peer since its start is behind
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r0"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r2"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r3"}', values: 1x9}
      - {series: 'quorumwatch_trusted{instance="r4"}', values: 1x9}
      - {series: 'quorumwatch_ready{instance="r4"}', values: 0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="QuorumwatchReplicaBehind"}', value: 1}]

  - name: one replica down and one doubted leave no spare
    interval: 1m
    input_series:
      - {series: 'up{job="quorumwatch",instance="r0"}', values: 0x20}
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 0x20}
      - &r2 {series: 'quorumwatch_trusted{instance="r2"}', values: 1x150}
      - &r3 {series: 'quorumwatch_trusted{instance="r3"}', values: 1x150}
      - &r4 {series: 'quorumwatch_trusted{instance="r4"}', values: 1x150}
    promql_expr_test:
      - expr: &firing 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 20m
        exp_samples:
          - &no_spare {labels: '{alertname="QuorumwatchNoSpareReplica"}', value: 1}
          - {labels: '{alertname="QuorumwatchReplicaDown",instance="r0"}', value: 1}
          - {labels: '{alertname="QuorumwatchReplicaDoubted",instance="r1"}', value: 1}

  - name: a sick replica is named, and a well one is not
    interval: 1m
    input_series:
      - *r2
      - *r3
      - *r4
      - {series: 'quorumwatch_lag_seconds{instance="r2"}', values: 0+60x20}
      - {series: 'quorumwatch_lag_seconds{instance="r3"}', values: 0.3x20}
      - {series: 'quorumwatch_flush_seconds_bucket{instance="r2",le="0.032"}', values: 0+90x20}
      - {series: 'quorumwatch_flush_seconds_bucket{instance="r2",le="0.128"}', values: 0+100x20}
      - {series: 'quorumwatch_flush_seconds_bucket{instance="r2",le="+Inf"}', values: 0+100x20}
      - {series: 'quorumwatch_flush_seconds_bucket{instance="r3",le="0.032"}', values: 0+100x20}
      - {series: 'quorumwatch_flush_seconds_bucket{instance="r3",le="+Inf"}', values: 0+100x20}
      - {series: 'quorumwatch_chain_reachable{instance="r2"}', values: 0x20}
      - {series: 'quorumwatch_alarms{instance="r2"}', values: 1x20}
      - {series: 'quorumwatch_chain_reachable{instance="r3"}', values: 1x20}
      - {series: 'quorumwatch_chain_height{instance="r2"}', values: 100x20}
      - {series: 'quorumwatch_chain_height{instance="r3"}', values: 100+1x20}
      - {series: 'quorumwatch_certificate_expiry_timestamp_seconds{instance="r2"}', values: 86400x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - *no_spare
          - {labels: '{alertname="QuorumwatchReplicaBehind",instance="r2"}', value: 1}
          - {labels: '{alertname="QuorumwatchSlowDisk",instance="r2"}', value: 1}
          - {labels: '{alertname="QuorumwatchChainUnreachable",instance="r2"}', value: 1}
          - {labels: '{alertname="QuorumwatchChainBehind",instance="r2"}', value: 1}
          - {labels: '{alertname="QuorumwatchCertificateExpiring",instance="r2"}', value: 1}

  - name: a chain that answers but stands still is noticed
    interval: 1m
    input_series:
      - *r2
      - *r3
      - *r4
      - {series: 'quorumwatch_chain_reachable{instance="r2"}', values: 1x150}
      - {series: 'quorumwatch_chain_height{instance="r2"}', values: 100x150}
    promql_expr_test:
      - {expr: *firing, eval_time: 110m, exp_samples: [*no_spare]}
      - expr: *firing
        eval_time: 125m
        exp_samples: [*no_spare, {labels: '{alertname="QuorumwatchChainUnwatched"}', value: 1}]

  - name: the only replica that reaches the chain is cut off from its peers
    interval: 1m
    input_series:
      - {series: 'quorumwatch_chain_reachable{instance="r3"}', values: 0x5}
      - {series: 'quorumwatch_chain_reachable{instance="r4"}', values: 1x5}
      - {series: 'quorumwatch_live_peers{instance="r3"}', values: 3x5}
      - {series: 'quorumwatch_live_peers{instance="r4"}', values: 0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="QuorumwatchChainUnwatched"})
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a fee spike outruns the reserve
    interval: 1m
    input_series:
      - *r2
      - *r3
      - *r4
      - {series: 'quorumwatch_fee_reserve_covers_sat_per_vbyte{instance="r2"}', values: 30x40}
      - {series: 'quorumwatch_fee_reserve_covers_sat_per_vbyte{instance="r3"}', values: 30x40}
      - {series: 'quorumwatch_fee_reserve_covers_sat_per_vbyte{instance="r4"}', values: 30x40}
      - {series: 'quorumwatch_feerate_sat_per_vbyte{instance="r2"}', values: 10x20 100x20}
      - {series: 'quorumwatch_feerate_sat_per_vbyte{instance="r3"}', values: 10x20 100x20}
      - {series: 'quorumwatch_feerate_sat_per_vbyte{instance="r4"}', values: 10x20 100x20}
      - {series: 'quorumwatch_fee_reserve_usable_sat{instance="r2"}', values: 1000x40}
      - {series: 'quorumwatch_fee_reserve_usable_sat{instance="r3"}', values: 1000x40}
      - {series: 'quorumwatch_fee_reserve_usable_sat{instance="r4"}', values: 1000x40}
      - {series: 'quorumwatch_fee_reserve_needed_sat{instance="r2"}', values: 600x20 700x20}
      - {series: 'quorumwatch_fee_reserve_needed_sat{instance="r3"}', values: 600x20 700x20}
      - {series: 'quorumwatch_fee_reserve_needed_sat{instance="r4"}', values: 600x20 700x20}
      - {series: 'quorumwatch_claims_near_deadline{instance="r2"}', values: 0x25 7x15}
      - {series: 'quorumwatch_alarms{instance="r2"}', values: 0x25 1x15}
      - {series: 'quorumwatch_chain_reachable{instance="r2"}', values: 1x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: [*no_spare]}
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - *no_spare
          - {labels: '{alertname="QuorumwatchFeeReserveLow"}', value: 1}
          - {labels: '{alertname="QuorumwatchFeeReserveNearlyShort"}', value: 1}
          - {labels: '{alertname="QuorumwatchClaimNearDeadline"}', value: 1}
          - {labels: '{alertname="QuorumwatchAlarm"}', value: 1}

  - name: a channel near its limit of HTLCs
    interval: 1m
    input_series:
      - {series: 'quorumwatch_channels_near_max_past_htlcs{instance="r0"}', values: 1x20}
      - {series: 'quorumwatch_channels_near_max_past_htlcs{instance="r1"}', values: 1x20}
      - {series: 'quorumwatch_channels_near_max_past_htlcs{instance="r2"}', values: 0x4 1x15}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="QuorumwatchChannelHistoryNearLimit"})
        eval_time: 12m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="QuorumwatchChannelHistoryNearLimit"})
        eval_time: 18m
        exp_samples: [{labels: '{}', value: 1}]

  - name: two writers, and three lost stores
    interval: 1m
    input_series:
      - {series: 'quorumwatch_writer_epoch{instance="r2"}', values: 1+1x10}
      - {series: 'quorumwatch_too_many_stores_lost{instance="r2"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="QuorumwatchNoMajority"}', value: 1}
          - {labels: '{alertname="QuorumwatchWritersDuel"}', value: 1}
          - {labels: '{alertname="QuorumwatchStoresLost"}', value: 1}

  - name: a lost store, a cluster that is behind, and a twin
    interval: 1m
    input_series:
      - {series: 'quorumwatch_awaits_replace{instance="r2"}', values: 1x10}
      - {series: 'quorumwatch_cluster_behind{instance="r2"}', values: 1x10}
      - {series: 'quorumwatch_twins{instance="r2"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="QuorumwatchNoMajority"}', value: 1}
          - {labels: '{alertname="QuorumwatchAwaitsReplace", instance="r2"}', value: 1}
          - {labels: '{alertname="QuorumwatchClusterBehind"}', value: 1}
          - {labels: '{alertname="QuorumwatchTwin"}', value: 1}

  - name: the node's values near their limit
    interval: 1m
    input_series:
      - {series: 'quorumwatch_value_quota_percent{instance="r2"}', values: 69x20 76x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="QuorumwatchValuesNearLimit"})', eval_time: 20m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="QuorumwatchValuesNearLimit", alertstate="firing"})'
        eval_time: 35m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a disk that is nearly full pages within two minutes
    interval: 1m
    input_series:
      - {series: 'quorumwatch_disk_size_bytes{instance="r2"}', values: 1000x9}
      - {series: 'quorumwatch_disk_available_bytes{instance="r2"}', values: 50x4 40x4}
    promql_expr_test:
      - {expr: &full 'count(ALERTS{alertstate="firing",alertname="QuorumwatchDiskNearlyFull"})', eval_time: 4m, exp_samples: []}
      - {expr: *full, eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a healthy cluster hides neither a dead one nor one whose targets are gone
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{cluster="well",instance="well0"}', values: 1x9}
      - {series: 'quorumwatch_trusted{cluster="well",instance="well1"}', values: 1x9}
      - {series: 'quorumwatch_trusted{cluster="well",instance="well2"}', values: 1x9}
      - {series: 'quorumwatch_trusted{cluster="well",instance="well3"}', values: 1x9}
      - {series: 'quorumwatch_trusted{cluster="well",instance="well4"}', values: 1x9}
      - {series: 'up{job="quorumwatch",cluster="dead",instance="dead0"}', values: 0x9}
      - {series: 'up{job="quorumwatch",cluster="gone",instance="gone0"}', values: 1 stale}
    promql_expr_test:
      - expr: &by_cluster 'count by (alertname, cluster) (ALERTS{alertstate="firing"})'
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QuorumwatchNoMajority",cluster="dead"}', value: 1}
          - {labels: '{alertname="QuorumwatchNoMajority",cluster="gone"}', value: 1}

  - name: each cluster has its own node, chain and majority
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{cluster="a",instance="a0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{cluster="a",instance="a1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{cluster="a",instance="a2"}', values: 1x20}
      - {series: 'quorumwatch_trusted{cluster="a",instance="a3"}', values: 1x20}
      - {series: 'quorumwatch_trusted{cluster="b",instance="b0"}', values: 1x20}
      - {series: 'quorumwatch_trusted{cluster="b",instance="b1"}', values: 1x20}
      - {series: 'quorumwatch_trusted{cluster="b",instance="b2"}', values: 1x20}
      - {series: 'quorumwatch_node_connected{cluster="b",instance="b0"}', values: 1 0x19}
      - {series: 'quorumwatch_chain_reachable{cluster="a",instance="a0"}', values: 1x20}
      - {series: 'quorumwatch_chain_reachable{cluster="b",instance="b0"}', values: 0x20}
      - {series: 'quorumwatch_chain_height{cluster="a",instance="a0"}', values: 100x20}
      - {series: 'quorumwatch_chain_height{cluster="b",instance="b0"}', values: 900x20}
      - {series: 'quorumwatch_channels_near_max_past_htlcs{cluster="a",instance="a0"}', values: 1x20}
      - {series: 'quorumwatch_channels_near_max_past_htlcs{cluster="a",instance="a1"}', values: 1x20}
      - {series: 'quorumwatch_channels_near_max_past_htlcs{cluster="b",instance="b0"}', values: 1x20}
    promql_expr_test:
      - expr: *by_cluster
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="QuorumwatchNoSpareReplica",cluster="b"}', value: 1}
          - {labels: '{alertname="QuorumwatchNodeCutOff",cluster="b"}', value: 1}
          - {labels: '{alertname="QuorumwatchChainUnreachable",cluster="b"}', value: 1}
          - {labels: '{alertname="QuorumwatchChainUnwatched",cluster="b"}', value: 1}

  - name: a trusted replica whose disk is damaged, hung or full is not counted
    interval: 1m
    input_series:
      - {series: 'quorumwatch_trusted{instance="r1"}', values: 1x40}
      - *r2
      - *r3
      - *r4
      - {series: 'quorumwatch_store_damaged{instance="r1"}', values: 0x9 1x9 0x20}
      - {series: 'quorumwatch_disk_hung{instance="r2"}', values: 0x19 1x20}
      - {series: 'quorumwatch_disk_full{instance="r3"}', values: 0x19 1x20}
      - {series: 'quorumwatch_witness_missing{instance="r4"}', values: 0x19 1x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 18m
        exp_samples: [*no_spare, {labels: '{alertname="QuorumwatchStoreDamaged",instance="r1"}', value: 1}]
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="QuorumwatchNoMajority"}', value: 1}
          - {labels: '{alertname="QuorumwatchDiskHung",instance="r2"}', value: 1}
          - {labels: '{alertname="QuorumwatchDiskNearlyFull",instance="r3"}', value: 1}
          - {labels: '{alertname="QuorumwatchWitnessMissing",instance="r4"}', value: 1}

  - name: a Core Lightning node's own troubles fire within two minutes
    interval: 15s
    input_series:
      - {series: 'quorumwatch_node_trouble{node="paris",kind="hung"}', values: _x2 1x8}
      - {series: 'quorumwatch_node_trouble{node="oslo",kind="declining"}', values: _ 1x5 stale}
      - {series: 'quorumwatch_cln_has_majority{instance="cut"}', values: 1 0x8}
      - {series: 'quorumwatch_cln_has_majority{instance="blip"}', values: 1 0 0 1x8}
    promql_expr_test:
      - expr: count by (alertname, node, instance) (ALERTS{alertstate="firing",alertname=~"Quorumwatch(NodeHung|NodeDeclining|Cln.*)"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="QuorumwatchNodeHung",node="paris"}', value: 1}
          - {labels: '{alertname="QuorumwatchNodeDeclining",node="oslo"}', value: 1}
          - {labels: '{alertname="QuorumwatchClnHasNoMajority",instance="cut"}', value: 1}
