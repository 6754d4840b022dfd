# For a Prometheus on the node's own machine. Worker K serves its metrics on port 7390 + K, and a gateway on 7490.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - gateway-alerts.yml

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

scrape_configs:
  - job_name: gridsum
    static_configs:
      - targets: ["127.0.0.1:7390"]
