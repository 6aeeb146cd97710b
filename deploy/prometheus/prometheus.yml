# Use one job for the voters of a cluster, and one for its readers. The alert rules select these two names.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: seatlog
    scrape_interval: 5s
    scheme: https
    tls_config:
      ca_file: /etc/seatlog/security/ca.pem
    authorization:
      # seatlog token add prometheus --scopes metrics >/etc/prometheus/seatlog-token
      credentials_file: /etc/prometheus/seatlog-token
    static_configs:
      - targets: ["10.0.0.1:7000", "10.0.0.2:7000", "10.0.0.3:7000", "10.0.0.4:7000", "10.0.0.5:7000"]

  - job_name: seatlog-readers
    scrape_interval: 5s
    scheme: https
    tls_config:
      ca_file: /etc/seatlog/security/ca.pem
    authorization:
      credentials_file: /etc/prometheus/seatlog-token
    static_configs:
      - targets: []
