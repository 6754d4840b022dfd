# promtool test rules alerts.test.yml
# Each alert is shown quiet at one moment and firing at a later one.
rule_files: [alerts.yml, audit-alerts.yml, gateway-alerts.yml, office-alerts.yml]
evaluation_interval: 1m

tests:
  - name: a total past its deadline pages, and one within it does not
    interval: 1m
    input_series:
      - {series: 'gridsum_overdue_seconds{instance="a"}', values: 0 50 110}
    alert_rule_test:
      - {alertname: GridsumTotalLate, eval_time: 1m}
      - alertname: GridsumTotalLate
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "A total is past its deadline. Run `gridsum status`."
              runbook: A total is late

  - name: a node that holds up an interval pages, though an older one has long been stuck
    interval: 1m
    input_series:
      - {series: 'gridsum_overdue_seconds{instance="a"}', values: 90000+60x2}
      - {series: 'gridsum_held_up_intervals{instance="a"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: GridsumHoldingUp, eval_time: 1m}
      - alertname: GridsumHoldingUp
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "This node may be holding up a total that is past its deadline. /readyz says how far it has got."
              runbook: A total is late

  - name: a stuck interval pages again before it stops all others
    interval: 15m
    input_series:
      - {series: 'gridsum_overdue_seconds{instance="a"}', values: 0+900x9}
      - {series: 'gridsum_intervals_left{instance="a"}', values: 11-1x9}
      - {series: 'gridsum_interval_seconds{instance="a"}', values: 900x9}
    alert_rule_test:
      - {alertname: GridsumIntakeWillStop, eval_time: 90m}
      - alertname: GridsumIntakeWillStop
        eval_time: 105m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "One interval has no total, and after 4 more no readings will be taken."
              runbook: An interval stays overdue

  - name: at one minute that page leaves an hour too
    interval: 1m
    input_series:
      - {series: 'gridsum_overdue_seconds{instance="a"}', values: 0+60x9}
      - {series: 'gridsum_intervals_left{instance="a"}', values: 63-1x9}
      - {series: 'gridsum_interval_seconds{instance="a"}', values: 60x9}
    alert_rule_test:
      - {alertname: GridsumIntakeWillStop, eval_time: 5m}
      - alertname: GridsumIntakeWillStop
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "One interval has no total, and after 57 more no readings will be taken."
              runbook: An interval stays overdue

  - name: sitting out pages only if the others do not publish
    interval: 1m
    input_series:
      - {series: 'gridsum_sat_out_intervals{instance="a"}', values: 1 1 0 1x6}
    alert_rule_test:
      - {alertname: GridsumSittingOut, eval_time: 7m}
      - alertname: GridsumSittingOut
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The node sits out an interval that the others have not published."
              runbook: A lost disk

  - name: an anchor that stays away pages, and one that restarts does not
    interval: 1m
    input_series:
      - {series: 'gridsum_anchor_up{instance="a"}', values: 1 0 1 0x3}
    alert_rule_test:
      - {alertname: GridsumAnchorUnreachable, eval_time: 2m}
      - alertname: GridsumAnchorUnreachable
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The node's anchor does not answer, so the node saves nothing."
              runbook: The anchor does not answer

  - name: a refusal pages for a while, even one from before the first scrape
    interval: 1m
    input_series:
      - {series: 'gridsum_anchor_refusals_total{instance="a"}', values: 1x99 2x9}
    alert_rule_test:
      - alertname: GridsumAnchorRefuses
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The anchor knows more than the node, which was restored or has a clone."
              runbook: The anchor refuses
      - {alertname: GridsumAnchorRefuses, eval_time: 99m}
      - alertname: GridsumAnchorRefuses
        eval_time: 101m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The anchor knows more than the node, which was restored or has a clone."
              runbook: The anchor refuses

  - name: an anchor that is blank, behind, damaged or missing opens a ticket
    interval: 1m
    input_series:
      - {series: 'gridsum_anchor_fills_total{instance="a"}', values: 0 0 1x130}
      - {series: 'gridsum_anchor_damaged{instance="a"}', values: 0 1}
      - {series: 'gridsum_anchor_missing{instance="a"}', values: 1x70}
      - {series: 'gridsum_anchor_missing{instance="b"}', values: 0x70}
    alert_rule_test:
      - {alertname: GridsumAnchorBehind, eval_time: 1m}
      - alertname: GridsumAnchorBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The anchor was blank or behind, and the node has filled it again."
              runbook: The anchor has lost data
      - {alertname: GridsumAnchorBehind, eval_time: 70m}
      - {alertname: GridsumAnchorDamaged, eval_time: 0m}
      - alertname: GridsumAnchorDamaged
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The anchor found its store damaged. Check its disk."
              runbook: The anchor has lost data
      - {alertname: GridsumAnchorMissing, eval_time: 59m}
      - alertname: GridsumAnchorMissing
        eval_time: 61m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The node's settings neither name an anchor nor decline one."
              runbook: Add or move an anchor

  - name: a register that stays unreadable and rows that stay waiting each open a ticket
    interval: 1m
    input_series:
      - {series: 'gridsum_register_failing{instance="a"}', values: 1x14 0 1x50}
      - {series: 'gridsum_rows_waiting{instance="a"}', values: 3x66}
    alert_rule_test:
      - {alertname: GridsumRegisterFailing, eval_time: 30m}
      - alertname: GridsumRegisterFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The node cannot use its register or its approvals, so it signs for no rows by them."
              runbook: Rows wait
      - {alertname: GridsumRowsWaiting, eval_time: 50m}
      - alertname: GridsumRowsWaiting
        eval_time: 65m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "3 rows of the roster wait for this operator's approval."
              runbook: Rows wait

  - name: the ceiling is warned of when it is near, or half a year away
    interval: 5m
    input_series:
      - {series: 'gridsum_roster_rows{instance="near"}', values: 900x30}
      - {series: 'gridsum_roster_rows_max{instance="near"}', values: 1000x30}
      - {series: 'gridsum_roster_rows{instance="fast"}', values: 600x30 _x256 603x30}
      - {series: 'gridsum_roster_rows_max{instance="fast"}', values: _x286 1000x30}
      - {series: 'gridsum_roster_rows{instance="slow"}', values: 600x30 _x256 602x30}
      - {series: 'gridsum_roster_rows_max{instance="slow"}', values: _x286 1000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="GridsumCeilingNear", alertstate="firing"})
        eval_time: 2h
        exp_samples: [{labels: '{instance="near"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="GridsumCeilingNear", alertstate="firing"})
        eval_time: 1d2h
        exp_samples: [{labels: '{instance="fast"}', value: 1}]

  - name: a Prometheus that stores no more scrapes says so
    interval: 30s
    input_series:
      - {series: 'up{job="gridsum",instance="a"}', values: 1x10}
      - {series: 'up{job="gridsum-office",instance="b"}', values: 1x10}
    alert_rule_test:
      - {alertname: GridsumBlind, eval_time: 6m}
      - alertname: GridsumBlind
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page, job: gridsum}
            exp_annotations:
              summary: "Prometheus has stored no scrape for two minutes. Its disk may be full, and so may the node's."
              runbook: A full disk
      - {alertname: GridsumOfficeBlind, eval_time: 15m}
      - alertname: GridsumOfficeBlind
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: ticket, job: gridsum-office}
            exp_annotations:
              summary: "Prometheus has stored no scrape of the office for a quarter of an hour. Its disk may be full."
              runbook: The office is not watched

  - name: one failure to write the public folder does not page, and a run of them does
    interval: 1m
    input_series:
      - {series: 'gridsum_publishing_errors_total{instance="a"}', values: 0 1x7 241+240x6}
    alert_rule_test:
      - {alertname: GridsumNotPublishing, eval_time: 5m}
      - alertname: GridsumNotPublishing
        eval_time: 13m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The node cannot write its public folder, so its mirror serves no new totals."
              runbook: A full disk

  - name: meters that the register disowns page after a day, or at once if they are many, and those it lacks open a ticket
    interval: 1m
    input_series:
      - {series: 'gridsum_meters_disowned{instance="a"}', values: 49x1600}
      - {series: 'gridsum_districts_exposed{instance="a"}', values: 1x30}
      - {series: 'gridsum_meters_unregistered{instance="a"}', values: 3x30}
      - {series: 'gridsum_disowning_unconfirmed{instance="a"}', values: 1x30}
    alert_rule_test:
      - alertname: GridsumMassDisowning
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The register newly disowns over 5% of all meters. Totals wait until you mend it or confirm that."
              runbook: A mass disowning
      - {alertname: GridsumMetersDisowned, eval_time: 24h}
      - alertname: GridsumMetersDisowned
        eval_time: 26h
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The register says that 49 enrolled meter(s) are removed or moved, or have other keys."
              runbook: The roster and the register differ
      - alertname: GridsumDistrictExposed
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "In 1 district(s) the register disowns too many of the meters. Their holder may read a home."
              runbook: The roster and the register differ
      - alertname: GridsumMetersUnregistered
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The register lacks 3 enrolled meter(s), which may be invented."
              runbook: The roster and the register differ

  - name: a restart does not page, and an outage does
    interval: 1m
    input_series:
      - {series: 'up{job="gridsum",instance="a"}', values: 1 0 1 0x5}
    alert_rule_test:
      - {alertname: GridsumDown, eval_time: 3m}
      - alertname: GridsumDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: page, job: gridsum}
            exp_annotations:
              summary: "The node does not answer scrapes."
              runbook: A node is down

  - name: a node gets ten minutes to be ready
    interval: 1m
    input_series:
      - {series: 'gridsum_ready{instance="a"}', values: 0x12}
    alert_rule_test:
      - {alertname: GridsumNotReady, eval_time: 9m}
      - alertname: GridsumNotReady
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The node is not ready. /readyz says why."
              runbook: A node is down

  - name: of seven, one operator may be away without a page, and two may not
    interval: 1m
    input_series:
      - {series: 'gridsum_peer_up{instance="a",peer="2",peer_worker="0"}', values: 0x9}
      - {series: 'gridsum_peer_up{instance="a",peer="3",peer_worker="0"}', values: 1x4 0x4}
      - {series: 'gridsum_operators{instance="a"}', values: 7x9}
      - {series: 'gridsum_quorum_operators{instance="a"}', values: 5x9}
    alert_rule_test:
      - {alertname: GridsumNoSpareOperator, eval_time: 4m}
      - alertname: GridsumNoSpareOperator
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "2 operators are out of reach, and the committee can lose no more."
              runbook: A partition

  - name: a silent peer is named
    interval: 1m
    input_series:
      - {series: 'gridsum_peer_up{instance="a",peer="2",peer_worker="0"}', values: 0x20}
    alert_rule_test:
      - {alertname: GridsumPeerDown, eval_time: 10m}
      - alertname: GridsumPeerDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket, peer: "2", peer_worker: "0"}
            exp_annotations:
              summary: "Operator 2 has been silent for 15 minutes."
              runbook: A partition

  - name: the first proof against an operator pages
    interval: 1m
    input_series:
      - {series: 'gridsum_accusations_total{instance="a",accused="6"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: GridsumOperatorAccused, eval_time: 1m}
      - alertname: GridsumOperatorAccused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: page, accused: "6"}
            exp_annotations:
              summary: "There is proof that operator 6 broke the protocol."
              runbook: A liar is found

  - name: a jump of the clock that lasts
    interval: 1m
    input_series:
      - {series: 'gridsum_clock_unconfirmed{instance="a"}', values: 0 1 0 0 1x5}
    alert_rule_test:
      - {alertname: GridsumClockUnconfirmed, eval_time: 3m}
      - alertname: GridsumClockUnconfirmed
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: "The wall clock has jumped, and the node is waiting for it to be confirmed."
              runbook: A clock is off

  - name: a calendar that goes on waiting for a peer
    interval: 1m
    input_series:
      - {series: 'gridsum_calendar_awaited_peers{instance="a"}', values: 0 1 0 1x20}
    alert_rule_test:
      - {alertname: GridsumCalendarWaits, eval_time: 17m}
      - alertname: GridsumCalendarWaits
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "The node signs no billing calendar until absent operators answer, or you act."
              runbook: A calendar waits

  - name: one peer's wild clock is not ours
    interval: 1m
    input_series:
      - {series: 'gridsum_peer_clock_offset_seconds{instance="a",peer="2"}', values: 900x20}
      - {series: 'gridsum_peer_clock_offset_seconds{instance="a",peer="3"}', values: 0x9 -3x10}
      - {series: 'gridsum_peer_clock_offset_seconds{instance="a",peer="4"}', values: 0x9 -3x10}
    alert_rule_test:
      - {alertname: GridsumClockOff, eval_time: 9m}
      - alertname: GridsumClockOff
        eval_time: 17m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "This node's clock is more than a second from its peers'."
              runbook: A clock is off

  - name: a failed write pages
    interval: 1m
    input_series:
      - {series: 'gridsum_disk_errors_total{instance="a"}', values: 0 0 4}
    alert_rule_test:
      - {alertname: GridsumDiskErrors, eval_time: 1m}
      - alertname: GridsumDiskErrors
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The node cannot write to its data folder, and acks nothing."
              runbook: A full disk

  - name: room is measured in intervals
    interval: 1m
    input_series:
      - {series: 'gridsum_disk_available_bytes{instance="a"}', values: 38000000000x9 20000000000x10}
      - {series: 'gridsum_stall_bytes{instance="a"}', values: 28800000000x20}
    alert_rule_test:
      - {alertname: GridsumDiskLow, eval_time: 9m}
      - alertname: GridsumDiskLow
        eval_time: 17m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The data folder's disk has too little room for a long stall."
              runbook: A full disk

  - name: a lack of room is reported, and strangers without tokens are not
    interval: 1m
    input_series:
      - {series: 'gridsum_refusals_total{instance="a",reason="no_token"}', values: 0+100x3}
      - {series: 'gridsum_refusals_total{instance="a",reason="no_room"}', values: 0 0 9}
    alert_rule_test:
      - {alertname: GridsumCallersRefused, eval_time: 1m}
      - alertname: GridsumCallersRefused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket, reason: no_room}
            exp_annotations:
              summary: "Uploads are being turned away: no_room."
              runbook: A flood

  - name: a few late readings are normal
    interval: 1m
    input_series:
      - {series: 'gridsum_answers_total{instance="a",answer="late"}', values: 0 5 5 900}
      - {series: 'gridsum_enrolled_meters{instance="a"}', values: 10000x3}
      - {series: 'gridsum_interval_seconds{instance="a"}', values: 900x3}
    alert_rule_test:
      - {alertname: GridsumManyLate, eval_time: 2m}
      - alertname: GridsumManyLate
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "More than one reading in a hundred is arriving after the cutoff."
              runbook: A flood

  - name: at one minute the same share of them is
    interval: 1m
    input_series:
      - {series: 'gridsum_answers_total{instance="a",answer="late"}', values: 0 5 900 13500}
      - {series: 'gridsum_enrolled_meters{instance="a"}', values: 10000x3}
      - {series: 'gridsum_interval_seconds{instance="a"}', values: 60x3}
    alert_rule_test:
      - {alertname: GridsumManyLate, eval_time: 2m}
      - alertname: GridsumManyLate
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "More than one reading in a hundred is arriving after the cutoff."
              runbook: A flood

  - name: a growing fleet is reported before its totals are late
    interval: 1m
    input_series:
      - {series: 'gridsum_load_ratio{instance="a"}', values: 0.6 0.69 0.7}
    alert_rule_test:
      - {alertname: GridsumNearCapacity, eval_time: 1m}
      - alertname: GridsumNearCapacity
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The last intervals needed 70% of the time to the deadline."
              runbook: Near capacity

  - name: one datagram that the kernel drops is reported
    interval: 1m
    input_series:
      - {series: 'gridsum_kernel_drops_total{instance="a",kind="datagram"}', values: 0 0 1}
      - {series: 'gridsum_kernel_drops_total{instance="a",kind="connection"}', values: 7 7 7}
    alert_rule_test:
      - {alertname: GridsumOverloaded, eval_time: 1m}
      - alertname: GridsumOverloaded
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket, kind: datagram}
            exp_annotations:
              summary: "The kernel dropped datagrams that were not read in time."
              runbook: Overload

  - name: a gateway that turns parcels away is reported, and one that passes on refusals is not
    interval: 1m
    input_series:
      - {series: 'gridsum_gateway_events_total{instance="a",event="refused"}', values: 0+100x3}
      - {series: 'gridsum_gateway_events_total{instance="a",event="busy"}', values: 0 0 9}
    alert_rule_test:
      - {alertname: GridsumGatewayFull, eval_time: 1m}
      - alertname: GridsumGatewayFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket, event: busy}
            exp_annotations:
              summary: "The gateway is making meters ask again: busy."
              runbook: Overload

  - name: ordinary losses are quiet, a small fall that lasts is a ticket, and a large one pages at once
    interval: 1m
    input_series:
      - {series: 'gridsum_coverage_ratio{instance="a"}', values: 0.995x120 0.98x30 0.96x30 0.5}
    alert_rule_test:
      - {alertname: GridsumCoverageFalling, eval_time: 150m}
      - {alertname: GridsumCoverageFalling, eval_time: 160m}
      - alertname: GridsumCoverageFalling
        eval_time: 180m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "3.5% of the meters have stopped reporting since yesterday."
              runbook: Readings have stopped
      - {alertname: GridsumReadingsLost, eval_time: 182m}
      - alertname: GridsumReadingsLost
        eval_time: 183m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The last totals count only 50% of the meters."
              runbook: Readings have stopped

  - name: a dark district pages, and one that is patchy or too small is a ticket
    interval: 1m
    input_series:
      - {series: 'gridsum_district_trouble{district="Dark",trouble="silenced"}', values: _ 1x70}
      - {series: 'gridsum_district_coverage_ratio{district="Dark"}', values: 1 0x70}
      - {series: 'gridsum_district_coverage_ratio{district="Patchy"}', values: 0.8x70}
      - {series: 'gridsum_district_trouble{district="Hamlet",trouble="too_small"}', values: 1x70}
      - {series: 'gridsum_district_coverage_ratio{district="Hamlet"}', values: 1x70}
    alert_rule_test:
      - {alertname: GridsumDistrictOutage, eval_time: 0m}
      - alertname: GridsumDistrictOutage
        eval_time: 1m
        exp_alerts:
          - exp_labels: {district: Dark, trouble: silenced, severity: page}
            exp_annotations:
              summary: "District Dark is silenced: its meters are not reporting."
              runbook: Readings have stopped
      - {alertname: GridsumDistrictCoverageLow, eval_time: 15m}
      - alertname: GridsumDistrictCoverageLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {district: Patchy, severity: ticket}
            exp_annotations:
              summary: "Only 80% of district Patchy is reporting."
              runbook: Readings have stopped
      - {alertname: GridsumDistrictTooSmall, eval_time: 30m}
      - alertname: GridsumDistrictTooSmall
        eval_time: 65m
        exp_alerts:
          - exp_labels: {district: Hamlet, trouble: too_small, severity: ticket}
            exp_annotations:
              summary: "District Hamlet has too few meters for a total of its own."
              runbook: A district has no total

  - name: a certificate with 22 days left is quiet, with 20 a ticket, and with 2 a page
    interval: 1m
    input_series:
      - {series: 'gridsum_certificate_expiry_timestamp_seconds{instance="a"}', values: 1900800 1728000 172800}
    alert_rule_test:
      - {alertname: GridsumCertificateExpiring, eval_time: 0m}
      - alertname: GridsumCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The certificate expires within three weeks."
              runbook: A certificate expires
      - {alertname: GridsumCertificateExpiryImminent, eval_time: 1m}
      - alertname: GridsumCertificateExpiryImminent
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "The certificate expires within three days, or already has."
              runbook: A certificate expires

  - name: keys of 44 days are quiet, and of 46 a ticket
    interval: 1m
    input_series:
      - {series: 'gridsum_epoch_age_seconds{instance="a"}', values: 3801600 3974400}
    alert_rule_test:
      - {alertname: GridsumEpochOld, eval_time: 0m}
      - alertname: GridsumEpochOld
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The committee's keys have not been renewed for 45 days."
              runbook: The keys are not renewed

  - name: a moment without a new epoch's seat is quiet, and missing secrets page
    interval: 1m
    input_series:
      - {series: 'gridsum_epochs_without_secrets{instance="a"}', values: 0 1 0 1x10}
    alert_rule_test:
      - {alertname: GridsumSecretsMissing, eval_time: 7m}
      - alertname: GridsumSecretsMissing
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: "This worker lacks the secrets of an epoch that it is a member of. Its identity may be stolen."
              runbook: A node lacks an epoch's secrets

  - name: a lost probe is quiet, and a closed port pages
    interval: 1m
    input_series:
      - {series: 'gridsum_reachable{instance="a",path="udp"}', values: 1 0 1 0x12}
    alert_rule_test:
      - {alertname: GridsumUnreachable, eval_time: 12m}
      - alertname: GridsumUnreachable
        eval_time: 14m
        exp_alerts:
          - exp_labels: {instance: a, path: udp, severity: page}
            exp_annotations:
              summary: "The node cannot reach itself at its card's udp address. Run `gridsum node --check`."
              runbook: A node cannot be reached

  - name: an office is given time for its database, totals, calendar and statements, and then raises tickets
    interval: 1m
    input_series:
      - {series: 'gridsum_office_ready{instance="a"}', values: 0x20}
      - {series: 'gridsum_office_totals_age_seconds{instance="a"}', values: 7260+60x20}
      - {series: 'gridsum_office_without_calendar_seconds{instance="a"}', values: 3196000+60x20}
      - {series: 'gridsum_office_called_seconds{instance="a"}', values: 85600+60x20}
      - {series: 'gridsum_office_called_meters{instance="a"}', values: 100x20}
      - {series: 'gridsum_office_stating_meters{instance="a"}', values: 100x20}
      - {series: 'gridsum_office_believed_meters{instance="a"}', values: 89x17 90x3}
    alert_rule_test:
      - {alertname: GridsumOfficeDown, eval_time: 10m}
      - {alertname: GridsumOfficeBehind, eval_time: 10m}
      - {alertname: GridsumCalendarMissing, eval_time: 10m}
      - {alertname: GridsumStatementsMissing, eval_time: 10m}
      - {alertname: GridsumStatementsMissing, eval_time: 19m}
      - alertname: GridsumOfficeDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The office is down, cannot read or write its database, or has no roster."
              runbook: The office is not ready
      - alertname: GridsumOfficeBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "The office has stored no total of the last two hours."
              runbook: Totals do not come
      - alertname: GridsumCalendarMissing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "A period is over and has no calendar that names this office. Meters keep some 68 days."
              runbook: A calendar is missing
      - alertname: GridsumStatementsMissing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "A day after the call, over a tenth of the meters have sent no statement that can be billed."
              runbook: Statements do not come

  - name: the alerts of the daily work are quiet while all is well, and each fires for its fault
    interval: 1m
    input_series:
      - {series: 'up{job="gridsum-audit"}', values: 1x200}
      - {series: gridsum_audit_reached_timestamp_seconds, values: 0+60x99 6000x100}
      - {series: gridsum_audit_failed_timestamp_seconds, values: 0x99 6000x100}
      - {series: gridsum_audit_missed_timestamp_seconds, values: 0x99 6000x100}
      - {series: gridsum_office_thin_districts, values: 0x60 1x29 0x9 1x100}
      - {series: gridsum_office_enrolled_meters, values: 1000x200}
      - {series: gridsum_office_silent_meters, values: 10x99 11x100}
      - {series: gridsum_office_totals_age_seconds, values: 900x200}
      - {series: gridsum_office_lists_age_seconds, values: 1800x99 9000x100}
    promql_expr_test:
      - expr: &daily count(ALERTS{alertstate="firing", alertname=~"Gridsum(Audit.*|DistrictsThin|MetersSilent|ListsUnread)"})
        eval_time: 90m
      - {expr: *daily, eval_time: 170m, exp_samples: [{labels: "{}", value: 6}]}

  - name: a rotation leaves a day for the next backup
    interval: 5m
    input_series:
      - {series: gridsum_backup_outdated, values: 1x300}
    promql_expr_test:
      - expr: &backup count(ALERTS{alertstate="firing", alertname="GridsumBackupOutdated"})
        eval_time: 23h
      - {expr: *backup, eval_time: 24h5m, exp_samples: [{labels: "{}", value: 1}]}
