# A Prometheus configuration for the machines of cluster.toml. Put its client's ca.pem beside it, and the
# file `token` of `quorate token add prometheus --scopes read`.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: quorate
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: token
    static_configs:
      - targets: ["10.1.0.1:7400", "10.1.0.2:7400", "10.2.0.1:7400", "10.2.0.2:7400", "10.3.0.1:7400"]
