# Sends each severity to a webhook of its own. Put your pager's, your ticket system's and your dead man's switch's URLs
# below, or any other kind of receiver. docs/runbooks.md, "Alerts", says how to try them.
route:
  receiver: ticket
  # An outage of 400 districts is one message.
  group_by: [alertname]
  group_wait: 15s
  group_interval: 5m
  repeat_interval: 24h
  routes:
    - matchers: [severity="page"]
      receiver: page
      repeat_interval: 1h
    - matchers: [severity="heartbeat"]
      receiver: heartbeat
      group_interval: 1m
      repeat_interval: 1m

inhibit_rules:
  - source_matchers: [alertname="GridsumReadingsLost"]
    target_matchers: [alertname=~"GridsumCoverageFalling|GridsumDistrictCoverageLow"]
  - source_matchers: [alertname="GridsumCertificateExpiryImminent"]
    target_matchers: [alertname="GridsumCertificateExpiring"]
    equal: [instance]

receivers:
  - name: page
    webhook_configs:
      - url: http://127.0.0.1:5001/page
  - name: ticket
    webhook_configs:
      - url: http://127.0.0.1:5001/ticket
  - name: heartbeat
    webhook_configs:
      - url: http://127.0.0.1:5001/heartbeat
        send_resolved: false
