# What only a gateway has. The alerts in alerts.yml for a process that is down, overload, refusals and
# certificates cover gateways too.
groups:
  - name: gridsum-gateway
    rules:
      - alert: GridsumGatewayFull
        expr: increase(gridsum_gateway_events_total{event=~"busy|given_up|shed"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The gateway is making meters ask again: {{ $labels.event }}."
          runbook: Overload
