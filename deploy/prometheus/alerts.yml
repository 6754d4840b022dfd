# `page` means that totals are late or one more fault would make them so. `ticket` can wait for the morning.
# The times suit 15-minute intervals with a cutoff of 60 s. Runbooks are sections of docs/operating.md.
groups:
  - name: gridsum
    rules:
      - alert: GridsumTotalLate
        # The cutoff is 60 s after the close, and totals are due 120 s after it.
        expr: gridsum_overdue_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "A total is past its deadline. Run `gridsum status`."
          runbook: A total is late

      - alert: GridsumDown
        expr: up{job="gridsum"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The node does not answer scrapes."
          runbook: A node is down

      - alert: GridsumNotReady
        # Deriving the pads of two million meters after a lost disk takes minutes.
        expr: gridsum_ready == 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The node is not ready. /readyz says why."
          runbook: A node is down

      - alert: GridsumNoSpareOperator
        expr: >-
          count without (peer) (min without (peer_worker) (gridsum_peer_up) == 0)
            >= gridsum_operators - gridsum_quorum_operators
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} operators are out of reach, and the committee can lose no more."
          runbook: A partition

      - alert: GridsumPeerDown
        expr: gridsum_peer_up == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Operator {{ $labels.peer }} has been silent for 15 minutes."
          runbook: A partition

      - alert: GridsumOperatorAccused
        expr: increase(gridsum_accusations_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "There is proof that operator {{ $labels.accused }} broke the protocol."
          runbook: A liar is found

      - alert: GridsumClockOff
        # One peer's clock is that peer's trouble. If the median peer is off, it is this node that is.
        expr: abs(quantile without (peer, peer_worker) (0.5, gridsum_peer_clock_offset_seconds)) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "This node's clock is more than a second from its peers'."
          runbook: A clock is off

      - alert: GridsumDiskErrors
        expr: increase(gridsum_disk_errors_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The node cannot write to its data folder, and acks nothing."
          runbook: A full disk

      - alert: GridsumDiskLow
        # Room for three more intervals, at about 1,500 bytes for each meter while an interval is open.
        expr: gridsum_disk_available_bytes < 3 * 1500 * gridsum_enrolled_meters + 1e9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The data folder's disk is nearly full."
          runbook: A full disk

      - alert: GridsumCallersRefused
        expr: increase(gridsum_refusals_total{reason=~"no_room|displaced"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Uploads are being turned away: {{ $labels.reason }}."
          runbook: A flood

      - alert: GridsumOverloaded
        # Meters send again, so a drop loses a reading only near the cutoff. It shows that there is no margin left.
        expr: increase(gridsum_kernel_drops_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The kernel dropped {{ $labels.kind }}s that were not read in time."
          runbook: Overload

      - alert: GridsumManyLate
        expr: >-
          sum without (answer) (increase(gridsum_answers_total{answer="late"}[30m]))
            > 0.02 * gridsum_enrolled_meters
        labels: {severity: ticket}
        annotations:
          summary: "More than one reading in a hundred is arriving after the cutoff."
          runbook: A flood
