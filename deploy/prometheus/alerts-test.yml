# Run with: promtool test rules alerts-test.yml
# Each test has series that must fire the alert, and series or times that must not.
rule_files:
  - alerts.yml
evaluation_interval: 5s

tests:
  - interval: 5s
    input_series:
      - {series: 'seatlog_diverged{job="seatlog", instance="a"}', values: 0x59 1}
      - {series: 'seatlog_diverged{job="seatlog", instance="b"}', values: 0x60}
    alert_rule_test:
      - alertname: SeatlogReplicaDiverged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: critical}
            exp_annotations:
              summary: The replica has stopped because its results differ from those of a quorum.
              runbook: docs/operations.md#divergence

  - interval: 5s
    input_series:
      - {series: 'seatlog_differing_peers{job="seatlog", instance="a"}', values: 2x60}
      - {series: 'seatlog_differing_peers{job="seatlog", instance="b"}', values: 0x59 1}
      - {series: 'seatlog_differing_peers{job="seatlog", instance="c"}', values: 3x60}
      - {series: 'seatlog_diverged{job="seatlog", instance="c"}', values: 1x60}
    alert_rule_test:
      - alertname: SeatlogResultsDiffer
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: critical}
            exp_annotations:
              summary: The replica serves nothing, because its results differ from a peer's and no quorum confirms them.
              runbook: docs/operations.md#disputed-results

  - interval: 5s
    input_series:
      - {series: 'up{job="seatlog", instance="a"}', values: 0x60}
      - {series: 'up{job="seatlog", instance="b"}', values: 1x58 0 0}
    alert_rule_test:
      - alertname: SeatlogReplicaDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The replica does not answer scrapes.
              runbook: docs/operations.md#crash

  - interval: 5s
    input_series:
      - {series: 'seatlog_ready{job="seatlog", instance="a"}', values: 0x60}
      - {series: 'seatlog_ready{job="seatlog", instance="b"}', values: 1x55 0x4}
    alert_rule_test:
      - alertname: SeatlogReplicaNotReady
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The replica runs but accepts no commands.
              runbook: docs/operations.md#states

  - interval: 5s
    input_series:
      - {series: 'up{job="seatlog", instance="a"}', values: 1x60}
      - {series: 'up{job="seatlog", instance="b"}', values: 1x60}
      - {series: 'up{job="seatlog", instance="c"}', values: 1x60}
      - {series: 'up{job="seatlog", instance="d"}', values: 1x60}
      - {series: 'up{job="seatlog", instance="e"}', values: 1x60}
      - {series: 'seatlog_ready{job="seatlog", instance="a"}', values: 1x60}
      - {series: 'seatlog_ready{job="seatlog", instance="b"}', values: 1x60}
      - {series: 'seatlog_ready{job="seatlog", instance="c"}', values: 1x60}
      - {series: 'seatlog_ready{job="seatlog", instance="d"}', values: 1x30 0x29}
      - {series: 'seatlog_ready{job="seatlog", instance="e"}', values: 0x60}
    alert_rule_test:
      - {alertname: SeatlogNoFailureMargin, eval_time: 2m, exp_alerts: []}
      - alertname: SeatlogNoFailureMargin
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, severity: critical}
            exp_annotations:
              summary: The cluster has no quorum, or loses it with one more failure.
              runbook: docs/operations.md#loss-of-three-replicas

  - interval: 5s
    input_series:
      - {series: 'up{job="seatlog", instance="a"}', values: 0x60}
      - {series: 'up{job="seatlog", instance="b"}', values: 1x60}
      - {series: 'seatlog_ready{job="seatlog", instance="b"}', values: 1x30 0x29}
    alert_rule_test:
      - {alertname: SeatlogUnavailable, eval_time: 2m, exp_alerts: []}
      - alertname: SeatlogUnavailable
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, severity: critical}
            exp_annotations:
              summary: No replica accepts commands.
              runbook: docs/operations.md#loss-of-three-replicas

  - interval: 5s
    input_series:
      - {series: 'seatlog_suspected_replicas{job="seatlog", instance="a"}', values: 1x60}
      - {series: 'seatlog_suspected_replicas{job="seatlog", instance="b"}', values: 0x57 1 1 1}
    alert_rule_test:
      - alertname: SeatlogPeerSuspected
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The replica does not hear from a peer.
              runbook: docs/operations.md#partition

  - interval: 5s
    input_series:
      - {series: 'seatlog_execution_lag_seconds{job="seatlog", instance="a"}', values: 2x60}
      - {series: 'seatlog_execution_lag_seconds{job="seatlog", instance="b"}', values: 0.3x60}
    alert_rule_test:
      - alertname: SeatlogExecutionLag
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: Execution is more than 1 s behind.
              runbook: docs/operations.md#overload

  - interval: 5s
    input_series:
      - {series: 'seatlog_request_duration_seconds_bucket{job="seatlog", instance="a", outcome="executed", le="0.25"}', values: 0+90x60}
      - {series: 'seatlog_request_duration_seconds_bucket{job="seatlog", instance="a", outcome="executed", le="1.0"}', values: 0+100x60}
      - {series: 'seatlog_request_duration_seconds_bucket{job="seatlog", instance="a", outcome="executed", le="+Inf"}', values: 0+100x60}
      - {series: 'seatlog_request_duration_seconds_bucket{job="seatlog", instance="b", outcome="executed", le="0.25"}', values: 0+1000x60}
      - {series: 'seatlog_request_duration_seconds_bucket{job="seatlog", instance="b", outcome="executed", le="1.0"}', values: 0+1001x60}
      - {series: 'seatlog_request_duration_seconds_bucket{job="seatlog", instance="b", outcome="executed", le="+Inf"}', values: 0+1001x60}
    alert_rule_test:
      - alertname: SeatlogHighLatency
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, outcome: executed, severity: warning}
            exp_annotations:
              summary: The p99 latency is above 500 ms.
              runbook: docs/operations.md#overload

  - interval: 5s
    input_series:
      - {series: 'seatlog_refused_commands_total{job="seatlog", instance="a"}', values: 0+50x60}
      - {series: 'seatlog_refused_commands_total{job="seatlog", instance="b"}', values: 0x55 900x4}
    alert_rule_test:
      - alertname: SeatlogRefusingCommands
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The replica refuses commands.
              runbook: docs/operations.md#overload

  - interval: 5s
    input_series:
      - {series: 'seatlog_unknown_commands_total{job="seatlog", instance="a"}', values: 0x55 3x4}
      - {series: 'seatlog_unknown_commands_total{job="seatlog", instance="b"}', values: 3x60}
    alert_rule_test:
      - alertname: SeatlogUnknownOutcomes
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: Commands have missed their deadline.
              runbook: docs/operations.md#pause

  - interval: 5s
    input_series:
      - {series: 'seatlog_clock_offset_seconds{job="seatlog", instance="a"}', values: -3x60}
      # b has a correct clock, and has executed nothing yet.
      - {series: 'seatlog_clock_offset_seconds{job="seatlog", instance="b"}', values: 0.1x60}
      - {series: 'seatlog_executed_watermark_seconds{job="seatlog", instance="b"}', values: 0x60}
      - {series: 'seatlog_execution_lag_seconds{job="seatlog", instance="b"}', values: 0x60}
    alert_rule_test:
      - alertname: SeatlogClockOffset
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The machine's clock differs from cluster time by more than 1 s.
              runbook: docs/operations.md#wrong-clock

  - interval: 5s
    input_series:
      - {series: 'seatlog_cluster_time_offset_seconds{job="seatlog", instance="a"}', values: -86400x60}
      - {series: 'seatlog_cluster_time_disagreements_total{job="seatlog", instance="a"}', values: 1x60}
      - {series: 'seatlog_cluster_time_offset_seconds{job="seatlog", instance="b"}', values: 0x60}
      - {series: 'seatlog_cluster_time_disagreements_total{job="seatlog", instance="b"}', values: 0x30 1x30}
      - {series: 'seatlog_cluster_time_offset_seconds{job="seatlog", instance="c"}', values: 0.1x60}
      - {series: 'seatlog_cluster_time_disagreements_total{job="seatlog", instance="c"}', values: 1x60}
    alert_rule_test:
      - alertname: SeatlogClusterTimeOffset
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: critical}
            exp_annotations: &cluster_time_annotations
              summary: A majority of the replicas' clocks differs from cluster time by more than 1 s, or did so in the last 5 minutes.
              runbook: docs/operations.md#wrong-clock
          - exp_labels: {job: seatlog, instance: b, severity: critical}
            exp_annotations: *cluster_time_annotations

  - interval: 5s
    input_series:
      - {series: 'seatlog_deduplication_bytes{job="seatlog", instance="a"}', values: 45x60}
      - {series: 'seatlog_deduplication_limit_bytes{job="seatlog", instance="a"}', values: 48x60}
      - {series: 'seatlog_deduplication_bytes{job="seatlog", instance="b"}', values: 30x60}
      - {series: 'seatlog_deduplication_limit_bytes{job="seatlog", instance="b"}', values: 48x60}
      - {series: 'seatlog_catalog_bytes{job="seatlog", instance="a"}', values: 20x60}
      - {series: 'seatlog_catalog_limit_bytes{job="seatlog", instance="a"}', values: 36x60}
      - {series: 'seatlog_catalog_bytes{job="seatlog", instance="b"}', values: 34x60}
      - {series: 'seatlog_catalog_limit_bytes{job="seatlog", instance="b"}', values: 36x60}
    alert_rule_test:
      - alertname: SeatlogCatalogMemory
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: b, severity: warning}
            exp_annotations:
              summary: The catalog nears its limit, where new carts and events are refused.
              runbook: docs/catalog.md#memory
      - alertname: SeatlogDeduplicationMemory
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The deduplication table nears its limit, where commands are refused.
              runbook: docs/operations.md#overload

  - interval: 5s
    input_series:
      - {series: 'process_start_time_seconds{job="seatlog", instance="a"}', values: 1x10 2x10 3x10 4x27}
      - {series: 'process_start_time_seconds{job="seatlog", instance="b"}', values: 1x30 2x29}
    alert_rule_test:
      - alertname: SeatlogRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: critical}
            exp_annotations:
              summary: The replica has restarted three times in 15 minutes, or has completed no start in 3 minutes.
              runbook: docs/operations.md#full-disk

  - interval: 5s
    input_series:
      - {series: 'process_start_time_seconds{job="seatlog", instance="a"}', values: 1x10 stale}
      - {series: 'up{job="seatlog", instance="a"}', values: 1x10 0x50}
      - {series: 'up{job="seatlog", instance="b"}', values: 1x48 0x12}
      - {series: 'up{job="seatlog", instance="c"}', values: _x55 0x5}
    alert_rule_test:
      - alertname: SeatlogRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: critical}
            exp_annotations:
              summary: The replica has restarted three times in 15 minutes, or has completed no start in 3 minutes.
              runbook: docs/operations.md#full-disk

  - interval: 5s
    input_series:
      - {series: 'seatlog_feed_expired_cursors_total{job="seatlog", instance="a"}', values: 0x50 1x9}
      - {series: 'seatlog_feed_expired_cursors_total{job="seatlog", instance="b"}', values: 3x60}
    alert_rule_test:
      - alertname: SeatlogFeedCursorExpired
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: A consumer of the change feed asked for changes that the replica no longer retains.
              runbook: docs/operations.md#expired-feed-cursor

  - interval: 1m
    input_series:
      - {series: 'seatlog_feed_disk_bytes{job="seatlog", instance="a"}', values: 81x10}
      - {series: 'seatlog_feed_disk_bytes{job="seatlog", instance="b"}', values: 79x10}
      - {series: 'seatlog_feed_max_disk_bytes{job="seatlog", instance="a"}', values: 100x10}
      - {series: 'seatlog_feed_max_disk_bytes{job="seatlog", instance="b"}', values: 100x10}
      - {series: 'seatlog_feed_gaps{job="seatlog", instance="a"}', values: 1x3 0x7}
      - {series: 'seatlog_feed_write_failing{job="seatlog", instance="b"}', values: 1x10}
    alert_rule_test:
      - alertname: SeatlogFeedNearSizeLimit
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The change feed nears its size limit, where history is deleted before its retention has passed.
              runbook: docs/feed.md#disks
      - alertname: SeatlogFeedIncomplete
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: b, severity: warning}
            exp_annotations:
              summary: The replica cannot write its change feed, or lacks a part of it.
              runbook: docs/feed.md#disks

  - interval: 5s
    input_series:
      - {series: 'seatlog_relayed_peers{job="seatlog", instance="a"}', values: 1x60}
      - {series: 'seatlog_relayed_peers{job="seatlog", instance="b"}', values: 0x58 1x2}
    alert_rule_test:
      - alertname: SeatlogLinkDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The replica reaches a peer only through others.
              runbook: docs/operations.md#cut-link

  - interval: 1m
    input_series:
      - {series: 'seatlog_certificate_expiry_timestamp_seconds{job="seatlog", instance="a"}', values: 2500000x10}
      - {series: 'seatlog_certificate_expiry_timestamp_seconds{job="seatlog", instance="b"}', values: 2700000x10}
      - {series: 'seatlog_credential_reload_failed{job="seatlog", instance="a"}', values: 0x10}
      - {series: 'seatlog_credential_reload_failed{job="seatlog", instance="b"}', values: 1x10}
      - {series: 'seatlog_token_checksum{job="seatlog", instance="a"}', values: 7x10}
      - {series: 'seatlog_token_checksum{job="seatlog", instance="b"}', values: 7x2 8x7}
    alert_rule_test:
      - alertname: SeatlogCertificateExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: a, severity: warning}
            exp_annotations:
              summary: The replica's certificate, or its authority, expires within 30 days.
              runbook: docs/deployment.md#rotate-credentials
      - alertname: SeatlogCredentialReloadFailed
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: seatlog, instance: b, severity: critical}
            exp_annotations:
              summary: The replica cannot load its changed certificates or tokens. It uses the previous ones, and may fail to restart.
              runbook: docs/deployment.md#rotate-credentials
      - alertname: SeatlogTokensDiffer
        eval_time: 6m
      - alertname: SeatlogTokensDiffer
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: seatlog, severity: warning}
            exp_annotations:
              summary: The replicas accept different tokens, so a revoked one may still work.
              runbook: docs/deployment.md#tokens

  - interval: 1m
    input_series:
      - {series: 'up{job="seatlog-readers", instance="a"}', values: 0x10}
      - {series: 'up{job="seatlog-readers", instance="b"}', values: 1x10}
      - {series: 'seatlog_ready{job="seatlog-readers", instance="b"}', values: 0x10}
      - {series: 'seatlog_ready{job="seatlog-readers", instance="c"}', values: 1x7 0x2}
      - {series: 'seatlog_token_checksum{job="seatlog", instance="d"}', values: 7x10}
      - {series: 'seatlog_token_checksum{job="seatlog-readers", instance="b"}', values: 8x10}
    alert_rule_test:
      - alertname: SeatlogReaderNotReady
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: seatlog-readers, instance: a, severity: warning}
            exp_annotations: &reader_not_ready
              summary: The read replica is down, or has no current state.
              runbook: docs/readers.md#failures
          - exp_labels: {job: seatlog-readers, instance: b, severity: warning}
            exp_annotations: *reader_not_ready
      - alertname: SeatlogUnavailable
        eval_time: 9m
      - alertname: SeatlogTokensDiffer
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: seatlog, severity: warning}
            exp_annotations:
              summary: The replicas accept different tokens, so a revoked one may still work.
              runbook: docs/deployment.md#tokens
