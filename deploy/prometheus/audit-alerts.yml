# For an auditor's Prometheus, which scrapes port 7890 as the job "gridsum-audit". docs/reading.md says what to do.
groups:
  - name: gridsum-audit
    rules:
      - alert: GridsumAuditFailed
        expr: time() - (gridsum_audit_failed_timestamp_seconds > 0) < 86400
        labels: {severity: page}
        annotations:
          summary: "An interval has failed its audit within the last day."
          runbook: Every interval

      - alert: GridsumAuditBehind
        # Nodes keep reports for two hours, so this leaves one.
        expr: time() - gridsum_audit_reached_timestamp_seconds > 45 * 60 or absent(up{job="gridsum-audit"} == 1)
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The auditor is down or behind. Intervals whose reports are pruned can never be audited."
          runbook: Every interval

      - alert: GridsumAuditGap
        expr: time() - (gridsum_audit_missed_timestamp_seconds > 0) < 86400
        labels: {severity: ticket}
        annotations:
          summary: "An interval was given up within the last day, so the record has a gap."
          runbook: Every interval
