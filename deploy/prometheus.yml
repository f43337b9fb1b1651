# Scrapes the cluster that `quorumwatch init` lays out on one machine. For real hosts, change the targets.
# Give each further cluster its own list of targets and its own name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: quorumwatch
    static_configs:
      - targets: ["127.0.0.1:9760", "127.0.0.1:9761", "127.0.0.1:9762", "127.0.0.1:9763", "127.0.0.1:9764"]
        labels: {cluster: main}

  # Only the dashboard uses it. Leave it out if no node has a gateway.
  - job_name: quorumwatch-gateway
    static_configs:
      - targets: ["127.0.0.1:9771"]
        labels: {cluster: main}

  # For each Core Lightning, with quorumwatch-metrics=127.0.0.1:9772 in its config. Leave it out if there is none.
  - job_name: quorumwatch-cln
    static_configs:
      - targets: ["127.0.0.1:9772"]
        labels: {cluster: main}
