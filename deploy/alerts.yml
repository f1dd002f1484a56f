# Example Prometheus rules. They expect one scrape job named "daybook" for one cluster,
# with five log replicas. `daybook status` says what to do about each.
groups:
  - name: daybook
    rules:
      - alert: DaybookNodeDown
        expr: up{job="daybook"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: DaybookQuorumLost
        expr: (sum(daybook_log_leader) or vector(0)) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The log has no leader, so writes are refused"}

      - alert: DaybookQuorumAtRisk
        expr: sum(daybook_log_confirmed) <= 3
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Writes stop if one more log replica does"}

      - alert: DaybookReplicaUnsound
        expr: max(daybook_log_sound_replicas) < 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value }} log replicas can help to commit"}

      - alert: DaybookDiskHung
        expr: daybook_log_disk_hung == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a disk that does not finish its writes"}

      - alert: DaybookWitnessFailing
        expr: daybook_witness_failing == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot keep records of reads"}

      - alert: DaybookReadLogBehind
        expr: daybook_read_log_waiting_bytes > 16 * 1024 * 1024
        for: 15s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} holds records of reads that a crash would lose"}

      - alert: DaybookDiverged
        expr: daybook_failed == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} disagrees with the log, or its disk failed"}

      - alert: DaybookProjectionLagging
        expr: daybook_projection_staleness_seconds > 5
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is {{ $value }} s behind the log"}

      - alert: DaybookReplicaSlow
        expr: avg_over_time(daybook_log_slow[2m]) > 0.5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a slow link or too little processor time"}

      - alert: DaybookReplicaCutOff
        expr: daybook_log_cut_off == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs, but hears no quorum"}

      - alert: DaybookLeaderUnsteady
        expr: >-
          sum(increase(daybook_log_elections_for_silence_total[30m]))
          + sum(increase(daybook_log_elections_for_slowness_total[30m])) > 3
        labels: {severity: warning}
        annotations: {summary: "Silent or slow leaders keep being replaced"}

      - alert: DaybookMarkerLost
        expr: daybook_log_keeps_marker == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A restart of {{ $labels.instance }} will count as a lost disk"}

      - alert: DaybookProjectionSheddingClients
        expr: max_over_time(daybook_projection_sheds_clients[2m]) == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is too slow, and sends its clients elsewhere"}

      - alert: DaybookClientsWaiting
        expr: histogram_quantile(0.5, rate(daybook_sql_wait_seconds_bucket[2m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Half of {{ $labels.instance }}'s requests wait {{ $value }} s or more"}

      - alert: DaybookRecoveringForLong
        expr: daybook_serving == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not served for 30 minutes"}

      - alert: DaybookDamageFound
        expr: >-
          daybook_log_damaged == 1
          or daybook_log_repairs_total > 0
          or daybook_tree_repairs_total > 0
          or daybook_store_damage_total > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged files since it started"}

      - alert: DaybookArchiveBehind
        # Every projection has a figure, and one that cannot reach an archive overstates it.
        expr: min without (instance) (daybook_archive_lag_seconds and daybook_serving == 1) > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "An archive is {{ $value | humanizeDuration }} behind the log"}

      - alert: DaybookArchiveDamaged
        expr: daybook_archive_damaged == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot mend an archive; see `daybook archive status`"}

      - alert: DaybookCacheFailing
        expr: daybook_cache_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} caches, and cannot read a snapshot; see `daybook status`"}

      - alert: DaybookArchiveTroubled
        expr: >-
          daybook_archive_failing == 1
          or increase(daybook_archive_mended_total[1d]) > 0
          or daybook_archive_unchecked_seconds > 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot reach or check an archive, or has mended one"}

      - alert: DaybookTrimmingStopped
        expr: daybook_log_trim_failing == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot read an archive back, so its disk fills"}

      - alert: DaybookRestoreUnfinished
        expr: daybook_log_needs_parent == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} still needs the old cluster's archive"}

      - alert: DaybookRowsUnchecked
        expr: daybook_comparison_unable == 1 or daybook_comparison_behind == 1 or daybook_comparison_disputed == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot show that its rows agree with a peer's"}

      - alert: DaybookCannotWrite
        expr: daybook_log_disk_full == 1 or daybook_store_troubled == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write to its disk"}

      - alert: DaybookDiskFilling
        expr: daybook_disk_free_bytes / daybook_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 15% of its disk free"}

      - alert: DaybookCertificateExpiring
        expr: daybook_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} needs `daybook renew` within 30 days"}
