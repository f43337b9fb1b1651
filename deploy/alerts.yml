# Prometheus alert rules for replicas that are scraped as job "quorumwatch". The label `cluster` tells clusters apart.
# A replica's /metrics says what each metric means, and docs/runbook.md what to do.
groups:
  - name: quorumwatch
    rules:
      # Zero for each cluster. One whose targets have gone counts for another hour, and no targets at all count as one.
      - record: quorumwatch:clusters
        expr: >
          0 * group by (cluster) (last_over_time(up{job="quorumwatch"}[1h]) or quorumwatch_trusted)
          or on () vector(0)

      # A replica that cannot be scraped has no series, so it counts as not trusted. Nor does one that cannot write,
      # or that reaches too few others to freeze a channel or punish a cheat.
      - record: quorumwatch:saving
        expr: >
          quorumwatch_trusted unless quorumwatch_disk_hung == 1 unless quorumwatch_disk_full == 1
          unless quorumwatch_live_peers < 2

      - record: quorumwatch:trusted_replicas
        expr: sum by (cluster) (quorumwatch:saving) or quorumwatch:clusters

      - record: quorumwatch:replicas_saving_for_node
        expr: sum by (cluster) (quorumwatch:saving unless quorumwatch_node_connected == 0) or quorumwatch:clusters

      - record: quorumwatch:replicas_saving_for_each_node
        expr: >
          sum by (cluster, node_id) (quorumwatch_node_writer_connected and on (cluster, instance) quorumwatch:saving == 1)
          and max by (cluster, node_id) (quorumwatch_node_channels_open) > 0

      - alert: QuorumwatchNoMajority
        expr: quorumwatch:trusted_replicas < 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} of 5 replicas are up, connected, trusted and able to write, so updates or closes are waiting.
          action: Run `quorumwatch status`. It names the replicas to bring back.

      # A node that has stopped looks the same. After an hour, NodeGone pages for each one that has channels.
      - alert: QuorumwatchNodeCutOff
        expr: >
          quorumwatch:replicas_saving_for_node < 3
          and max by (cluster) (max_over_time(quorumwatch_node_connected[1h])) == 1
          and quorumwatch:trusted_replicas >= 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The node reaches only {{ $value }} replicas that can save, so no update is saved.
          action: Check that the node or its gateway runs, the addresses in its cluster file, and its firewall.

      - alert: QuorumwatchNodeHasNoSpare
        expr: >
          (quorumwatch:replicas_saving_for_node == 3 or min by (cluster) (quorumwatch:replicas_saving_for_each_node == 3))
          and quorumwatch:trusted_replicas > 3
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The node reaches only three replicas that can save, so one more failure will stop updates.
          action: Check the addresses in the node's cluster file, and its firewall.

      - alert: QuorumwatchNoSpareReplica
        expr: >
          quorumwatch:trusted_replicas >= 3
          and quorumwatch:trusted_replicas - (sum by (cluster) (quorumwatch_store_damaged) or quorumwatch:clusters) <= 3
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

      - alert: QuorumwatchStoresLost
        expr: max by (cluster) (quorumwatch_too_many_stores_lost) == 1
        labels: {severity: page}
        annotations:
          summary: Three stores are empty or damaged, so the cluster cannot rejoin.
          action: Find the original disks. Restore no backup, and keep the remaining stores as they are.

      - alert: QuorumwatchAwaitsReplace
        expr: quorumwatch_awaits_replace == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has lost its store, and the cluster waits for an operator."
          action: Mount its disk. Only if that is gone for good, do what `quorumwatch status` says.

      - alert: QuorumwatchAwaitsAttest
        expr: max by (cluster) (quorumwatch_awaits_attest) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: After a blackout, too few stores are vouched for, and the cluster waits.
          action: Bring the bucket back. Only for original disks, do what `quorumwatch status` says.

      - alert: QuorumwatchRolledBack
        expr: quorumwatch_store_exposed == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} runs on an old image or backup."
          action: Start it on its real disks.

      - alert: QuorumwatchMarksFailing
        expr: avg_over_time(quorumwatch_marks_failing[5m]) > 0.25
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its marks."
          action: "`quorumwatch status` names the cause. Check the bucket, its keys and this machine's clock."

      - alert: QuorumwatchMarksSlow
        expr: >
          avg_over_time(quorumwatch_mark_age_seconds[5m]) > 2 * quorumwatch_mark_period_seconds
          and min_over_time(quorumwatch_trusted[5m]) == 1 unless avg_over_time(quorumwatch_marks_failing[5m]) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The marks of {{ $labels.instance }} land late, so older images would pass for its disks."
          action: Check the bucket, and the network to it.

      - alert: QuorumwatchMarksLapsed
        expr: count by (cluster) (quorumwatch_marks_lapsed == 1 and quorumwatch_trusted == 1) >= 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The marks of {{ $value }} replicas have lapsed, so a blackout would wait for an operator.
          action: Bring the bucket back, and put off all reboots until then.

      - alert: QuorumwatchMarkLeftBehind
        expr: quorumwatch_mark_left_behind == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The mark of {{ $labels.instance }} in its last bucket would vouch for an image from before the change."
          action: Do what `quorumwatch status` says.

      - alert: QuorumwatchMarksChanged
        expr: increase(quorumwatch_mark_surprises[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The mark of {{ $labels.instance }} was removed, restored or written by another."
          action: It is written again. Find out who changed the bucket, which must never be restored.

      - alert: QuorumwatchClusterBehind
        expr: max by (cluster) (quorumwatch_cluster_behind) == 1
        labels: {severity: page}
        annotations:
          summary: The cluster is proven to have lost updates, and closes no channel.
          action: It does not resume by itself. Overwrite no disk, and follow the runbook.

      - alert: QuorumwatchTwin
        expr: max by (cluster) (quorumwatch_twins) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Two processes run as one replica.
          action: "`quorumwatch status` names the replica. Switch off the copy, which holds the seed."

      # A replica has no lag until it has compared notes with its peers once.
      - alert: QuorumwatchReplicaBehind
        expr: (quorumwatch_lag_seconds > 30 or (quorumwatch_ready unless quorumwatch_lag_seconds)) and quorumwatch_trusted == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not keeping up."
          action: Check its disk, its processors and its network.

      - alert: QuorumwatchSlowDisk
        expr: histogram_quantile(0.99, rate(quorumwatch_flush_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over 50 ms for one flush in a hundred."
          action: Updates will wait for this disk if two others fail. Replace it.

      - alert: QuorumwatchUpdatesWaitForDisks
        expr: >
          quorumwatch_disk_flush_seconds >= 0.2
          and on (cluster) (sum by (cluster) (quorumwatch:saving * (quorumwatch_disk_flush_seconds < bool 0.2)) < 3)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} takes {{ $value | humanizeDuration }} to flush, and fewer than three disks are quick."
          action: Every update waits for a slow disk. Replace it, or stop what else uses it.

      - alert: QuorumwatchNodeLinksSlow
        expr: count by (cluster, node) (quorumwatch_node_trouble{kind="slow_link"}) >= 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The node {{ $labels.node }} has round trips of over 200 ms to {{ $value }} replicas, so every update waits."
          action: "`quorumwatch status` gives each link's round trip. Check the network, and the load on the node's host."

      - alert: QuorumwatchNodeLinkSlow
        expr: quorumwatch_node_trouble{kind="slow_link"}
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The node {{ $labels.node }} has a round trip of over 200 ms to {{ $labels.instance }}."
          action: Updates will wait for this link if two other replicas fail.

      - alert: QuorumwatchNodeLockedOut
        expr: group by (cluster, node) (quorumwatch_node_trouble{kind="locked_out"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateway of {{ $labels.node }} has no caller, and one has failed its TLS handshake."
          action: Give the node's program the gateway's two .pem files, and have it connect anew.

      - alert: QuorumwatchGatewayFenced
        expr: group by (cluster, node) (quorumwatch_node_trouble{kind="gateway_fenced"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A gateway of {{ $labels.node }} refuses every call, because another writer took over."
          action: If that was meant, stop this gateway. If not, stop the other, and start this one with --allow-takeover.

      - alert: QuorumwatchNodeRevoked
        expr: count by (cluster, node) (quorumwatch_node_trouble{kind="revoked"}) >= 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The writer of {{ $labels.node }} shows a revoked certificate, so it saves nothing."
          action: Give its host the identity.pem that `certificates revoke` wrote.

      - alert: QuorumwatchNodeHung
        expr: group by (cluster, node) (quorumwatch_node_trouble{kind="hung"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} does not answer its connector, so it forwards nothing."
          action: Check its database and its Bitcoin node, and restart it. Its guarded channels stay guarded.

      - alert: QuorumwatchNodeDeclining
        expr: group by (cluster, node) (quorumwatch_node_trouble{kind="declining"})
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has failed back forwards or payments that the cluster could not defend."
          action: Its log has the cause of each. Most often the fee wallet is short, which `quorumwatch status` shows.

      - alert: QuorumwatchClnHasNoMajority
        expr: quorumwatch_cln_has_majority == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No majority answers the Core Lightning at {{ $labels.instance }}, so its guarded channels wait."
          action: Run `quorumwatch status` with the node's bundle, on its host.

      - alert: QuorumwatchBackupFailing
        expr: group by (cluster, node) (quorumwatch_node_trouble{kind="backup_failing"})
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot write its static backup, or copy it to its bucket."
          action: The log of the node or its gateway names the cause.

      # One replica alone may be copying old closes into an empty store.
      - alert: QuorumwatchUnorderedClose
        expr: count by (cluster, reason) (quorumwatch_unordered_close_lately == 1) >= 2
        labels: {severity: ticket}
        annotations:
          summary: "A channel was forced to close, and nobody here ordered that. The reason is {{ $labels.reason }}."
          action: "`quorumwatch channel list --phase frozen` lists the closes, and `channel show` says why each began."

      # It lasts until the close is buried.
      - alert: QuorumwatchPeerCheated
        expr: max by (cluster) (quorumwatch_cheats) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Peers have published revoked commitments on {{ $value }} channels."
          action: The cluster punishes them by itself. `quorumwatch channel list` shows which, and what was won.

      - alert: QuorumwatchDiskHung
        expr: quorumwatch_disk_hung == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot flush its log."
          action: Check its disk, or replace the machine.

      - alert: QuorumwatchDiskFilling
        expr: >
          quorumwatch_disk_available_bytes < quorumwatch_disk_size_bytes / 5
          or predict_linear(quorumwatch_disk_available_bytes[6h], 3 * 86400) < 0
          or (predict_linear(quorumwatch_disk_available_bytes[7d], 28 * 86400) < 0
              and last_over_time(quorumwatch_disk_available_bytes[2h] offset 2d))
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 80% full, or will fill within four weeks."
          action: Enlarge all five disks, since they hold the same data.

      # The others hold the same data, so they are about to follow.
      - alert: QuorumwatchDiskNearlyFull
        expr: quorumwatch_disk_full == 1 or quorumwatch_disk_available_bytes < quorumwatch_disk_size_bytes / 20
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 95% full. Updates stop when three are full."
          action: Make room or enlarge the disks. Delete nothing in the store but its damaged-* folders.

      - alert: QuorumwatchStoreDamaged
        # Both counts begin at each start, so damage that two starts find shows no increase.
        expr: >
          quorumwatch_store_damaged == 1 or increase(quorumwatch_store_damage_found[1d]) > 0
          or (quorumwatch_store_damage_found > 0 and resets(quorumwatch_store_scrubs[1d]) > 0)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damage in its store."
          action: It mends itself, which `quorumwatch status` shows. Replace a disk that does this again.

      - alert: QuorumwatchWitnessMissing
        expr: quorumwatch_witness_missing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its witness, so a restart would take a rejoin."
          action: Create its witness folder again, owned by the service's user.

      - alert: QuorumwatchWitnessMisplaced
        expr: quorumwatch_witness_misplaced == 1
        labels: {severity: ticket}
        annotations:
          summary: "The durable witness of {{ $labels.instance }} may lie on its store's disk, so one snapshot would take both."
          action: Set its durable_witness to a folder on a plain second disk, and restart it.

      - alert: QuorumwatchChainUnreachable
        expr: quorumwatch_chain_reachable == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach Bitcoin Core."
          action: Check that node, and the RPC password in the bundle.

      - alert: QuorumwatchChainBehind
        expr: max by (cluster) (quorumwatch_chain_height) - on (cluster) group_right quorumwatch_chain_height > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind the other replicas."
          action: Check its Bitcoin Core's peers.

      # Mainnet goes two hours without a block about once in three years.
      - alert: QuorumwatchChainUnwatched
        expr: >
          max by (cluster) (quorumwatch_chain_reachable unless quorumwatch_live_peers < 2) == 0
          or (max by (cluster) (quorumwatch_chain_height) == max by (cluster) (quorumwatch_chain_height offset 2h))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No replica with a majority is seeing new blocks, so a cheat would go unpunished.
          action: Check the Bitcoin Core nodes, and the links between the replicas.

      - alert: QuorumwatchClaimNearDeadline
        expr: max by (cluster) (quorumwatch_claims_near_deadline) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} claims are about to miss their deadline."
          action: Run `quorumwatch claims` and `status`, and top up the fee wallet if it is short.

      # The covered rate has a margin of a half.
      - alert: QuorumwatchFeeReserveLow
        expr: count by (cluster) (3 * quorumwatch_fee_reserve_covers_sat_per_vbyte < quorumwatch_feerate_sat_per_vbyte) >= 3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: At today's fee rate, the fee reserve pays for under half of a mass close.
          action: Send coins to the fee address that `quorumwatch status` shows.

      - alert: QuorumwatchFeeReserveNearlyShort
        expr: count by (cluster) (quorumwatch_fee_reserve_usable_sat < 1.5 * quorumwatch_fee_reserve_needed_sat) >= 3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: If fees rose by half, the fee reserve could not pay for the pending HTLCs and claims.
          action: Send coins to the fee address that `quorumwatch status` shows.

      - alert: QuorumwatchChannelHistoryNearLimit
        expr: count by (cluster) (quorumwatch_channels_near_max_past_htlcs > 0) >= 3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A channel has had half of the HTLCs that it may, and will then have to close.
          action: Add disk or raise limits.max_past_htlcs, or close the channel that `quorumwatch status` names cooperatively.

      # Losing the chain is an alarm too, but on one replica it need not wake anyone.
      - alert: QuorumwatchAlarm
        expr: max by (cluster) (quorumwatch_alarms and quorumwatch_chain_reachable == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A replica has raised an alarm.
          action: Run `quorumwatch status` to read it.

      - alert: QuorumwatchValuesNearLimit
        expr: max by (cluster) (quorumwatch_value_quota_percent) >= 75
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A node's own state in the cluster has taken three quarters of its quota. At the quota no value may grow.
          action: Have the node remove what it no longer needs, such as old payments and closed channels.

      - alert: QuorumwatchNodeGone
        expr: >
          quorumwatch:replicas_saving_for_each_node < 3
          and on (cluster) quorumwatch:trusted_replicas >= 3
          unless on (cluster) ALERTS{alertname="QuorumwatchNodeCutOff"}
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The node {{ $labels.node_id }} has open channels, and reaches only {{ $value }} replicas that can save."
          action: Find its name with `quorumwatch node list --json`, and check the node or its gateway. Its channels stay guarded.

      - alert: QuorumwatchWritersDuel
        expr: max by (cluster) (changes(quorumwatch_writer_epoch[10m]) or changes(quorumwatch_node_writer_epoch[10m])) > 3
        labels: {severity: page}
        annotations:
          summary: Writers keep taking over from each other.
          action: Check whether the node or its gateway is crashing, or is running twice.

      - alert: QuorumwatchCertificateExpiring
        expr: quorumwatch_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days."
          action: Run `quorumwatch certificates renew`, copy the files to every host, and reconnect any gRPC client.
