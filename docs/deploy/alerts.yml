# Prometheus alert rules. They expect every node's /metrics to be scraped under the job "regionfast".
# Each node reports on the whole cluster, and one that is cut off sees the worst. So the rules about the
# cluster believe the most hopeful node, and a node that is cut off raises RegionfastNodeNotReady instead.
groups:
  - name: regionfast
    rules:
      - alert: RegionfastRangesUnavailable
        expr: min(regionfast_cluster_ranges{state="unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} ranges cannot be read or written. Run 'regionfast status'."}
      - alert: RegionfastNoNodeReady
        expr: max(regionfast_ready) == 0 or absent(regionfast_ready)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node serves SQL. /health/ready says why."}
      - alert: RegionfastWouldNotSurviveRegionLoss
        expr: max(regionfast_cluster_survives_region_loss) == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Losing one more region would stop payments."}
      - alert: RegionfastRegionDown
        # If the targets have a label "region" of their own, Prometheus renames that of the metric to "exported_region".
        expr: >-
          max by (region) (
            label_replace(regionfast_cluster_nodes{state="live"}, "region", "$1", "exported_region", "(.+)")
          ) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node in {{ $labels.region }} is live."}
      - alert: RegionfastCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(regionfast_commit_duration_seconds_bucket[2m]))) > 0.5
        for: 5m
        labels: {severity: page}
        annotations: {summary: "One commit in a hundred waits over half a second."}
      - alert: RegionfastDiskFull
        expr: regionfast_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses writes for lack of space."}
      - alert: RegionfastNodeSick
        expr: regionfast_sick == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has given up its leases. /health/ready says why."}
      - alert: RegionfastReplicasDiffer
        expr: increase(regionfast_replicas_diverged_total[1h]) > 0 or increase(regionfast_audits_undecided_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has found replicas with different rows. Its log names the range."}
      - alert: RegionfastNodeNotReady
        expr: up{job="regionfast"} == 0 or regionfast_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not serve SQL."}
      - alert: RegionfastRangesDegraded
        expr: min(regionfast_cluster_ranges{state="degraded"}) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Some ranges have lacked a replica, or had a lease away from home, for an hour."}
      - alert: RegionfastTimeKeeperMissing
        expr: max(regionfast_time_keepers) < 5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Only {{ $value }} of the 5 nodes that order transactions answer. The database needs three."}
      - alert: RegionfastClockPaused
        expr: increase(regionfast_clock_pauses_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} has stood still, as in a live migration. That is safe for two machines at a time."}
      - alert: RegionfastCommitsFailing
        expr: sum(rate(regionfast_commit_failures_total{reason=~"ambiguous|unavailable|overloaded"}[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Clients keep having to retry commits."}
      - alert: RegionfastBackupIsOld
        expr: time() - max(regionfast_last_backup_timestamp_seconds) > 2 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "No backup has finished for two days."}
      - alert: RegionfastHistoryHeld
        expr: max(regionfast_slot_lag_seconds) > 900 or max(regionfast_archive_lag_seconds) > 900
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A slot or an archive is over 15 minutes behind. regionfast.history_holds names it."}
      - alert: RegionfastHistoryLost
        expr: max(regionfast_slots_lapsed) > 0 or max(regionfast_archives_lapsed) > 0
        labels: {severity: page}
        annotations: {summary: "A slot or an archive has fallen too far behind, and has lost changes. regionfast.history_holds names it."}
      - alert: RegionfastDiskFilling
        expr: regionfast_disk_free_bytes / regionfast_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has under 15% of its disk left."}
      - alert: RegionfastStoreErrors
        expr: increase(regionfast_store_background_errors_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Flushes or compactions fail on {{ $labels.instance }}. Read its log."}
      - alert: RegionfastLogDropsLines
        expr: increase(regionfast_log_dropped_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The collector of the log of {{ $labels.instance }} is too slow, or has gone."}
      - alert: RegionfastCertificateExpiring
        expr: regionfast_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} runs out within 30 days."}
