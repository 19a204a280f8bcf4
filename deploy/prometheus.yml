# A Prometheus configuration for one Veract network. List every node's HTTP address in targets.json:
#   [{ "targets": ["s1.example:7401", "s2.example:7401"] }]
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: veract
    file_sd_configs:
      - files: [targets.json]
  # The auditors' addresses, in the same form: [{ "targets": ["a1.example:7399"] }]
  - job_name: veract-auditor
    file_sd_configs:
      - files: [auditors.json]
