#!/bin/bash
# Times the peers with one setting changed at a time, and prints a line for each. Run it on an idle machine.
#
#   testing/compare/tune.sh PROGRAMS OUT [FIRST [STEP]]
#
# FIRST and STEP pick every STEP-th variant, to split the work among several runs.
set -euo pipefail

etcd="--systems etcd --fault-rate 0 --rates 3000,5000,7500,10000"
failover="--systems etcd --rates 3000"
postgres="--systems postgres --rates 3000,7500,10000,15000"
variants=(
  "$etcd|"
  "$postgres|"
  "$etcd|--etcd-flag backend-batch-interval=2ms"
  "$etcd|--etcd-flag backend-batch-interval=5ms"
  "$etcd|--etcd-flag backend-batch-interval=25ms"
  "$etcd|--etcd-flag backend-batch-interval=100ms"
  "$postgres|--postgres-connections 16"
  "$postgres|--postgres-connections 32"
  "$postgres|--postgres-connections 128"
  "$postgres|--postgres-setting wal_sync_method=open_datasync"
  "$postgres|--postgres-setting commit_delay=100"
  "$postgres|--postgres-setting min_wal_size=80MB"
  "$etcd|--etcd-gogc 100"
  "$etcd|--etcd-gogc 1600"
  "$etcd|--etcd-connections 1"
  "$failover|"
  "$failover|--etcd-flag heartbeat-interval=20 --etcd-flag election-timeout=200"
  "$failover|--etcd-flag heartbeat-interval=100 --etcd-flag election-timeout=1000"
)

for ((index = ${3:-0}; index < ${#variants[@]}; index += ${4:-1})); do
  IFS='|' read -r system change <<<"${variants[index]}"
  echo -n "${change:-as tuned}: "
  # shellcheck disable=SC2086 # each holds several words
  target/release/quorumwatch-compare run --programs "$1" --out "$2" --seconds 5 $system $change 2>&1 |
    grep -E 'steady:|pause:|kill:|elections|failed' | paste -sd '|' || echo "(failed)"
done
