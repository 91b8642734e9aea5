# Prometheus alerts. Scrape every node in a job named "tidemark".
groups:
  - name: tidemark
    rules:
      - alert: TidemarkSilent
        # Only its earlier samples name a pipeline that has no node left.
        expr: >
          (
            group by (pipeline) (last_over_time(tidemark_node_healthy{job="tidemark"}[15d]))
            unless on (pipeline) tidemark_nodes{job="tidemark"}
          )
          or on () absent(tidemark_nodes{job="tidemark"})
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No coordinator reports for {{ or $labels.pipeline `any pipeline` }}. The nodes or Kafka are down, and the source's log is piling up."
      - alert: TidemarkLagging
        expr: max by (pipeline) (tidemark_lag_seconds) > 30
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.pipeline }} is {{ $value | humanizeDuration }} behind its source."
      - alert: TidemarkLogRunningOut
        expr: >
          min by (pipeline) (tidemark_log_headroom_bytes) < 512 * 1024 * 1024
          or min by (pipeline) (predict_linear(tidemark_log_headroom_bytes[5m], 900)) < 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The source will soon discard log that {{ $labels.pipeline }} has not read."
      - alert: TidemarkLogKeptTooBriefly
        expr: min by (pipeline) (tidemark_log_headroom_seconds) < 3600
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A stop or an open transaction of {{ $value | humanizeDuration }} would cost {{ $labels.pipeline }} its log."
      - alert: TidemarkHalted
        expr: max by (pipeline) (tidemark_halted) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.pipeline }} has stopped at a lost history. tidemark status says why."
      - alert: TidemarkTableFailed
        expr: max by (pipeline, table) (tidemark_table_not_live{state="failed"})
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.table }} is not being captured. tidemark status names the remedy."
      - alert: TidemarkTableRecopying
        # An operator who has asked for it knows. The series pauses while the coordinator changes.
        expr: max by (pipeline, table, cause) (max_over_time(tidemark_table_recopying{cause!="request"}[2m]))
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.table }} is being read again ({{ $labels.cause }}), and its consumers are behind until that ends."
      - alert: TidemarkGap
        # A gap usually follows an outage, in which there were no samples.
        # After a restore positions can be lower than before, but the epoch is higher.
        expr: >
          max by (pipeline) (tidemark_last_gap_position)
          > (
            last_over_time((max by (pipeline) (tidemark_last_gap_position))[15d:1m] offset 30m)
            or min by (pipeline) (min_over_time(tidemark_last_gap_position[30m]))
          )
          or max by (pipeline) (tidemark_epoch)
          > (
            last_over_time((max by (pipeline) (tidemark_epoch))[15d:1m] offset 30m)
            or min by (pipeline) (min_over_time(tidemark_epoch[30m]))
          )
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.pipeline }} lost a stretch of the log. Tables are repaired, but single events are missing."
      - alert: TidemarkCopyStalled
        expr: >
          max by (pipeline) (tidemark_copy_rows_left) > 0
          and max by (pipeline) (tidemark_copy_rows_left offset 30m) > 0
          and sum by (pipeline) (increase(tidemark_node_read_rows_total[30m])) == 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.pipeline }} has read nothing for 30 minutes. It is paused, or waits for an open transaction."
      - alert: TidemarkNodeUnhealthy
        expr: up{job="tidemark"} == 0 or tidemark_node_healthy == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down, or its /healthz names a problem."
