# Scrapes the pool of `quorumwatch pool init --sample-layout`. Name your own control machines in both jobs.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml, pool-alerts.yml]

scrape_configs:
  - job_name: quorumwatch-pool
    static_configs:
      - targets: ["10.0.1.10:2381", "10.0.2.10:2381", "10.0.3.10:2381"]

  # Each placer lists the same replicas, wherever they have moved, and Prometheus scrapes each once.
  - job_name: quorumwatch
    http_sd_configs:
      - {url: "http://10.0.1.10:2381/targets", refresh_interval: 5s}
      - {url: "http://10.0.2.10:2381/targets", refresh_interval: 5s}
      - {url: "http://10.0.3.10:2381/targets", refresh_interval: 5s}
