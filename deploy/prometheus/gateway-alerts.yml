# What only a gateway has. GridsumDown, GridsumOverloaded and GridsumCallersRefused in alerts.yml cover gateways too.
groups:
  - name: gridsum-gateway
    rules:
      - alert: GridsumGatewayFull
        expr: increase(gridsum_gateway_events_total{event=~"busy|given_up|shed"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The gateway is making meters ask again: {{ $labels.event }}."
          runbook: Overload
