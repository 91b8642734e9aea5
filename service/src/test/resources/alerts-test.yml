# For "promtool test rules", which AlertsIT runs.
rule_files: [../../../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: one of two pipelines loses its last node
    interval: 1m
    input_series:
      - { series: 'tidemark_node_healthy{job="tidemark",instance="a",pipeline="orders"}', values: 1x4 stale }
      - { series: 'tidemark_nodes{job="tidemark",instance="a",pipeline="orders"}', values: 1x4 stale }
      - { series: 'tidemark_node_healthy{job="tidemark",instance="b",pipeline="stock"}', values: 1x60 }
      - { series: 'tidemark_nodes{job="tidemark",instance="b",pipeline="stock"}', values: 1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4m, exp_samples: [] }
      - expr: count by (alertname, pipeline) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{ labels: '{alertname="TidemarkSilent",pipeline="orders"}', value: 1 }]
  - name: no node has ever been scraped
    interval: 1m
    alert_rule_test:
      - alertname: TidemarkSilent
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: tidemark, severity: page }
            exp_annotations:
              summary: No coordinator reports for any pipeline. The nodes or Kafka are down, and the source's log is piling up.
  - name: a gap follows a long outage, which an old gap survives unchanged, and one comes at the start
    interval: 1m
    input_series:
      - { series: 'tidemark_last_gap_position{instance="a",pipeline="orders"}', values: 0x40 stale }
      - { series: 'tidemark_last_gap_position{instance="b",pipeline="orders"}', values: _x100 900x60 }
      - { series: 'tidemark_last_gap_position{instance="c",pipeline="stock"}', values: 7x40 _x59 7x60 }
      - { series: 'tidemark_last_gap_position{instance="d",pipeline="young"}', values: _x100 0x2 5x57 }
    promql_expr_test:
      - expr: count by (pipeline) (ALERTS{alertname="TidemarkGap"})
        eval_time: 110m
        exp_samples: [{ labels: '{pipeline="orders"}', value: 1 }, { labels: '{pipeline="young"}', value: 1 }]
      - { expr: 'ALERTS{alertname="TidemarkGap"}', eval_time: 140m, exp_samples: [] }
  - name: a restore takes positions back
    interval: 1m
    input_series:
      - { series: 'tidemark_last_gap_position{instance="a",pipeline="orders"}', values: 900x40 _x59 20x60 }
      - { series: 'tidemark_epoch{instance="a",pipeline="orders"}', values: 1x40 _x59 2x60 }
    promql_expr_test:
      - expr: count by (pipeline) (ALERTS{alertname="TidemarkGap"})
        eval_time: 110m
        exp_samples: [{ labels: '{pipeline="orders"}', value: 1 }]
      - { expr: 'ALERTS{alertname="TidemarkGap"}', eval_time: 140m, exp_samples: [] }
  - name: a long copy after a migration outlasts a coordinator, beside a short one and one that was asked for
    interval: 1m
    input_series:
      - { series: 'tidemark_table_recopying{instance="a",pipeline="orders",table="public.big",cause="schema"}', values: 1x2 stale }
      - { series: 'tidemark_table_recopying{instance="b",pipeline="orders",table="public.big",cause="schema"}', values: _x4 1x10 stale }
      - { series: 'tidemark_table_recopying{instance="b",pipeline="orders",table="public.small",cause="truncate"}', values: _x4 1 stale }
      - { series: 'tidemark_table_recopying{instance="b",pipeline="orders",table="public.asked",cause="request"}', values: 1x20 }
    alert_rule_test:
      - alertname: TidemarkTableRecopying
        eval_time: 6m
        exp_alerts:
          - exp_labels: { pipeline: orders, table: public.big, cause: schema, severity: ticket }
            exp_annotations:
              summary: public.big is being read again (schema), and its consumers are behind until that ends.
      - { alertname: TidemarkTableRecopying, eval_time: 18m, exp_alerts: [] }
