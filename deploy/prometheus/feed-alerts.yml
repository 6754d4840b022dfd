# For the control room's own Prometheus, which scrapes the feed's port 7790 as the job "gridsum-feed".
# Each runbook is a row of the table of alerts in docs/reading.md.
groups:
  - name: gridsum-feed
    rules:
      - alert: GridsumFeedStale
        expr: gridsum_feed_fresh == 0 or up{job="gridsum-feed"} == 0 or absent(up{job="gridsum-feed"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The control room has no present figures."
          runbook: The feed is stale

      - alert: GridsumFeedUndelivered
        expr: gridsum_feed_mqtt_up == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The MQTT broker takes no figures."
          runbook: The broker takes nothing

      - alert: GridsumFeedHeldUp
        expr: gridsum_feed_held_up == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A historian is not getting its intervals."
          runbook: Intervals are held up

      - alert: GridsumFeedAreasFaulty
        expr: gridsum_feed_areas_faulty == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The feed misses any switch in its file of areas, and would not start again."
          runbook: The areas have a fault
