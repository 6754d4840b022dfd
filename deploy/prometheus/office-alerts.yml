# For the utility's own Prometheus, which scrapes the office's port 7590 once a minute as the job "gridsum-office".
# Each runbook is a row of the table of alerts in docs/runbooks.md.
groups:
  - name: gridsum-office
    rules:
      - alert: GridsumOfficeDown
        expr: up{job="gridsum-office"} == 0 or gridsum_office_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The office is down, cannot read or write its database, or has no roster."
          runbook: The office is not ready

      - alert: GridsumOfficeBlind
        # A Prometheus whose disk is full stores no scrape, so no other rule fires.
        expr: absent_over_time(up{job="gridsum-office"}[5m])
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Prometheus has stored no scrape of the office for a quarter of an hour. Its disk may be full."
          runbook: The office is not watched

      - alert: GridsumOfficeBehind
        expr: gridsum_office_totals_age_seconds > 2 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The office has stored no total of the last two hours."
          runbook: Totals do not come

      - alert: GridsumCalendarMissing
        # A calendar of spot bands comes only after its period, which has 35 days at most. With fixed bands, make this 2 days.
        expr: gridsum_office_without_calendar_seconds > 37 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A period is over and has no calendar that names this office. Meters keep some 68 days."
          runbook: A calendar is missing

      - alert: GridsumStatementsMissing
        expr: gridsum_office_believed_meters < 0.9 * gridsum_office_called_meters and gridsum_office_called_seconds > 86400
        labels: {severity: ticket}
        annotations:
          summary: "A day after the call, over a tenth of the meters have sent no statement that can be billed."
          runbook: Statements do not come

      - alert: GridsumDistrictsThin
        expr: gridsum_office_thin_districts > 0
        for: 35m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} district(s) count under 90% of their meters, or have no total."
          runbook: Districts lack meters

      - alert: GridsumMetersSilent
        expr: gridsum_office_silent_meters > 0.01 * gridsum_office_enrolled_meters
        labels: {severity: ticket}
        annotations:
          summary: "Over 1% of the meters have not been counted for three days."
          runbook: Many meters are silent

      - alert: GridsumListsUnread
        expr: gridsum_office_lists_age_seconds > gridsum_office_totals_age_seconds + 2 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The office does not learn which meters are silent. Nodes keep their lists for two days."
          runbook: Lists do not come
