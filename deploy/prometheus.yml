# An example. Every node is a target, as each reports on itself alone.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kore
    static_configs:
      - targets: ["10.0.0.1:7480", "10.0.0.2:7480", "10.0.0.3:7480"]
    # For a cluster with security, and a user that has `read:cluster`:
    # scheme: https
    # tls_config: { ca_file: /etc/prometheus/kore/ca.crt }
    # authorization: { credentials_file: /etc/prometheus/kore/token }
