# Prometheus alert rules for validators, ledger nodes and observers that are scraped as the job "tidewater",
# every 15 s or more often. docs/monitoring.md says what to do about each.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer. A full or failing disk stops a node: read its log."}

      - alert: TidewaterAlarm
        expr: max_over_time(tidewater_alarm[5m]) == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has found a ratified block false, or two final blocks that conflict, and has halted."}

      # A ledger node whose alarm has gone off counts as missing too.
      - alert: TidewaterNoLedgerNode
        expr: tidewater_relay == 1 and avg_over_time(tidewater_ledger_node_linked[2m]) < 0.5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is a relay and votes, but its ledger node is down or keeps restarting. Read its log."}

      - alert: TidewaterOnStandby
        expr: tidewater_on_standby == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} runs on its standby. See why in its log, and mend the first machine."}

      - alert: TidewaterNoStandby
        expr: tidewater_standby_expected == 1 and tidewater_standby_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no second ledger node that could take over."}

      - alert: TidewaterStalled
        expr: tidewater_condition{condition="stalled"} == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} sees no quorum, so nothing is being confirmed."}

      - alert: TidewaterNoFinalBlocks
        expr: changes(tidewater_final_height[2m]) == 0 unless ignoring(condition) tidewater_condition{condition="stalled"} == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} finalizes nothing, though it reports no stall."}

      # A node shows no final height while it may be out of date, so the rule above can't see it.
      - alert: TidewaterNotCurrent
        expr: sum without (condition) (tidewater_condition) unless tidewater_final_height
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} can't tell how far the chain is, and answers no question about the present. Its /health says why."}

      - alert: TidewaterOldProtocol
        expr: tidewater_protocol_version < tidewater_supported_version
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} follows an old protocol version, which has faults that can give a trade the wrong ending."}

      - alert: TidewaterEvidence
        expr: delta(tidewater_evidence[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds new proof that a validator broke a signing rule."}

      # Only relays take a roll call, so only their ledger nodes have tidewater_stake_present.
      - alert: TidewaterStakeLow
        expr: tidewater_stake_present / tidewater_stake < 0.8 and tidewater_voting == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of stake is present. The chain stalls at two-thirds."}

      # Two million trades that fall due together keep the clock behind for about three minutes.
      - alert: TidewaterSettlementBehind
        expr: tidewater_settlement_lag_seconds > 300
        labels: {severity: warning}
        annotations: {summary: "Dated and waiting trades are {{ $value | humanizeDuration }} late."}

      - alert: TidewaterNotVoting
        expr: tidewater_voting == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs but does not vote. Its /health says why."}

      - alert: TidewaterArchiveGap
        expr: tidewater_condition{condition="repairing"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The archive {{ $labels.instance }} lacks old blocks or their signatures, and has not got them back. Its /health says which."}

      - alert: TidewaterNoArchive
        expr: tidewater_no_archive == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} finds that no more than a third of stake keeps the whole history, so old blocks may be lost for good."}

      - alert: TidewaterBucketFails
        expr: tidewater_bucket_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The bucket of {{ $labels.instance }} fails, so its disk fills and it may give no old history. Its /health says why."}

      - alert: TidewaterBucketDamaged
        expr: tidewater_bucket_damaged_objects > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The bucket of {{ $labels.instance }} has lost history, and no peer has given it back yet."}

      - alert: TidewaterEmergencies
        expr: >
          sum without (by) (rate(tidewater_final_blocks_total{by=~"emergency.*"}[10m]))
          / sum without (by) (rate(tidewater_final_blocks_total[10m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of blocks of transfers needed emergency mode."}

      - alert: TidewaterWrongClock
        expr: tidewater_condition{condition="wrong_clock"} == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The chain's time is far from the clock of {{ $labels.instance }}. Its /health says how far."}

      - alert: TidewaterUnapprovedBuild
        expr: tidewater_condition{condition="unapproved_build"} == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} runs a build that is not approved, and vouches for no block. Put an approved one back."}

      - alert: TidewaterClockJumped
        expr: max_over_time(tidewater_clock_jumped[5m]) == 1
        labels: {severity: page}
        annotations: {summary: "The clock of {{ $labels.instance }} has jumped. Don't restart the node until the clock is right."}

      - alert: TidewaterRefusesDates
        expr: avg_over_time(tidewater_refuses_dates[2m]) > 0.6
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses blocks for their date. Its clock is wrong, or their proposers' are."}

      - alert: TidewaterSlowDisk
        expr: histogram_quantile(0.99, rate(tidewater_vote_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The votes of {{ $labels.instance }} wait {{ $value | humanizeDuration }} for its disk."}

      - alert: TidewaterShortOfCores
        expr: avg_over_time(tidewater_short{of="cores"}[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is short of cores. It slows every quorum that needs it."}

      - alert: TidewaterShortOfBandwidth
        expr: avg_over_time(tidewater_short{of="bandwidth"}[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Packets are queued or lost on most links of {{ $labels.instance }}."}

      - alert: TidewaterLogDropped
        expr: increase(tidewater_log_dropped_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} can't write its log, and is dropping lines."}

      - alert: TidewaterPermitExpires
        expr: tidewater_permit_expiry_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The permit of the observer {{ $labels.instance }} expires within two weeks."}
