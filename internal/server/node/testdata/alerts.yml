# For "promtool test rules". A region is down, as seen by targets without and with a label "region" of their own.
rule_files: [../../../../docs/deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'regionfast_cluster_nodes{instance="a", region="east", state="live"}', values: 1x5}
      - {series: 'regionfast_cluster_nodes{instance="a", region="west", state="live"}', values: 0x5}
    alert_rule_test: &west-is-down
      - eval_time: 3m
        alertname: RegionfastRegionDown
        exp_alerts:
          - exp_labels: {severity: page, region: west}
            exp_annotations: {summary: No node in west is live.}
  - interval: 1m
    input_series:
      - {series: 'regionfast_cluster_nodes{instance="a", region="east", exported_region="east", state="live"}', values: 1x5}
      - {series: 'regionfast_cluster_nodes{instance="a", region="east", exported_region="west", state="live"}', values: 0x5}
    alert_rule_test: *west-is-down
