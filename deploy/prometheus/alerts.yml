groups:
  - name: seatlog
    rules:
      - alert: SeatlogReplicaDown
        expr: up{job="seatlog"} == 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: The replica does not answer scrapes.
          runbook: docs/operations.md#crash

      - alert: SeatlogReplicaNotReady
        expr: seatlog_ready{job="seatlog"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The replica runs but accepts no commands.
          runbook: docs/operations.md#states

      - alert: SeatlogReplicaDiverged
        expr: seatlog_diverged{job="seatlog"} == 1
        labels:
          severity: critical
        annotations:
          summary: The replica has stopped because its results differ from those of a quorum.
          runbook: docs/operations.md#divergence

      # A peer no longer counts once a quorum has outvoted it.
      - alert: SeatlogResultsDiffer
        expr: seatlog_differing_peers{job="seatlog"} > 0 unless seatlog_diverged{job="seatlog"} == 1
        for: 10s
        labels:
          severity: critical
        annotations:
          summary: The replica serves nothing, because its results differ from a peer's and no quorum confirms them.
          runbook: docs/operations.md#disputed-results

      # Assumes the default f, with which a quorum is a majority.
      - alert: SeatlogNoFailureMargin
        expr: |
          sum by (job) (seatlog_ready{job="seatlog"})
            <= floor(count by (job) (up{job="seatlog"}) / 2) + 1
            < count by (job) (up{job="seatlog"})
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: The cluster has no quorum, or loses it with one more failure.
          runbook: docs/operations.md#loss-of-three-replicas

      - alert: SeatlogUnavailable
        expr: count by (job) (up{job="seatlog"}) unless on (job) seatlog_ready{job="seatlog"} == 1
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: No replica accepts commands.
          runbook: docs/operations.md#loss-of-three-replicas

      - alert: SeatlogPeerSuspected
        expr: seatlog_suspected_replicas{job="seatlog"} > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The replica does not hear from a peer.
          runbook: docs/operations.md#partition

      - alert: SeatlogLinkDown
        expr: seatlog_relayed_peers{job="seatlog"} > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The replica reaches a peer only through others.
          runbook: docs/operations.md#cut-link

      - alert: SeatlogExecutionLag
        expr: seatlog_execution_lag_seconds{job="seatlog"} > 1
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: Execution is more than 1 s behind.
          runbook: docs/operations.md#overload

      - alert: SeatlogHighLatency
        expr: histogram_quantile(0.99, rate(seatlog_request_duration_seconds_bucket{job="seatlog", outcome="executed"}[1m])) > 0.5
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The p99 latency is above 500 ms.
          runbook: docs/operations.md#overload

      - alert: SeatlogRefusingCommands
        expr: rate(seatlog_refused_commands_total{job="seatlog"}[1m]) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The replica refuses commands.
          runbook: docs/operations.md#overload

      - alert: SeatlogUnknownOutcomes
        expr: increase(seatlog_unknown_commands_total{job="seatlog"}[2m]) > 0
        labels:
          severity: warning
        annotations:
          summary: Commands have missed their deadline.
          runbook: docs/operations.md#pause

      - alert: SeatlogClockOffset
        expr: abs(seatlog_clock_offset_seconds{job="seatlog"}) > 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The machine's clock differs from cluster time by more than 1 s.
          runbook: docs/operations.md#wrong-clock

      # The counter catches a step that is undone between two scrapes.
      - alert: SeatlogClusterTimeOffset
        expr: |
          abs(seatlog_cluster_time_offset_seconds{job="seatlog"}) > 1
            or increase(seatlog_cluster_time_disagreements_total{job="seatlog"}[5m]) > 0
        labels:
          severity: critical
        annotations:
          summary: A majority of the replicas' clocks differs from cluster time by more than 1 s, or did so in the last 5 minutes.
          runbook: docs/operations.md#wrong-clock

      - alert: SeatlogCatalogMemory
        expr: seatlog_catalog_bytes{job="seatlog"} / seatlog_catalog_limit_bytes > 0.9
        labels:
          severity: warning
        annotations:
          summary: The catalog nears its limit, where new carts and events are refused.
          runbook: docs/catalog.md#memory

      - alert: SeatlogDeduplicationMemory
        expr: seatlog_deduplication_bytes{job="seatlog"} / seatlog_deduplication_limit_bytes > 0.9
        labels:
          severity: warning
        annotations:
          summary: The deduplication table nears its limit, where commands are refused.
          runbook: docs/operations.md#overload

      - alert: SeatlogFeedCursorExpired
        expr: increase(seatlog_feed_expired_cursors_total{job="seatlog"}[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: A consumer of the change feed asked for changes that the replica no longer retains.
          runbook: docs/operations.md#expired-feed-cursor

      - alert: SeatlogFeedNearSizeLimit
        expr: seatlog_feed_disk_bytes{job="seatlog"} > 0.8 * seatlog_feed_max_disk_bytes
        labels:
          severity: warning
        annotations:
          summary: The change feed nears its size limit, where history is deleted before its retention has passed.
          runbook: docs/feed.md#disks

      - alert: SeatlogFeedIncomplete
        expr: seatlog_feed_write_failing{job="seatlog"} > 0 or seatlog_feed_undurable_seconds{job="seatlog"} > 30 or seatlog_feed_gaps{job="seatlog"} > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The replica cannot write its change feed, or lacks a part of it.
          runbook: docs/feed.md#disks

      - alert: SeatlogCertificateExpiring
        expr: seatlog_certificate_expiry_timestamp_seconds{job=~"seatlog(-readers)?"} - time() < 30 * 86400
        labels:
          severity: warning
        annotations:
          summary: The replica's certificate, or its authority, expires within 30 days.
          runbook: docs/deployment.md#rotate-credentials

      - alert: SeatlogCredentialReloadFailed
        expr: seatlog_credential_reload_failed{job=~"seatlog(-readers)?"} == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The replica cannot load its changed certificates or tokens. It uses the previous ones, and may fail to restart.
          runbook: docs/deployment.md#rotate-credentials

      - alert: SeatlogTokensDiffer
        expr: max(seatlog_token_checksum{job=~"seatlog(-readers)?"}) != min(seatlog_token_checksum{job=~"seatlog(-readers)?"})
        for: 5m
        labels:
          job: seatlog
          severity: warning
        annotations:
          summary: The replicas accept different tokens, so a revoked one may still work.
          runbook: docs/deployment.md#tokens

      - alert: SeatlogRestarting
        # A start that fails before the port opens, as on a full disk, is never scraped.
        expr: >-
          changes(process_start_time_seconds{job="seatlog"}[15m]) > 2
          or (max_over_time(up{job="seatlog"}[3m]) == 0 and up{job="seatlog"} offset 3m)
        labels:
          severity: critical
        annotations:
          summary: The replica has restarted three times in 15 minutes, or has completed no start in 3 minutes.
          runbook: docs/operations.md#full-disk

      - alert: SeatlogReaderNotReady
        expr: up{job="seatlog-readers"} == 0 or seatlog_ready{job="seatlog-readers"} == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The read replica is down, or has no current state.
          runbook: docs/readers.md#failures
