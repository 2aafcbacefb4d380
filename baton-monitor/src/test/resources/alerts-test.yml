# The member "healthy" raises no alert, and "stopped" only that of its group.
rule_files: [../../../../etc/alerts.yml]
tests:
  - interval: 15s
    input_series:
      - series: up{job="baton", instance="healthy"}
        values: 1+0x40
      - series: up{job="baton", instance="faulty"}
        values: 0+0x40
      - series: baton_has_majority{group="healthy", instance="healthy"}
        values: 1+0x40
      - series: baton_has_majority{group="faulty", instance="faulty"}
        values: 1+0x40
      - series: baton_ready{group="healthy", instance="healthy"}
        values: 1+0x40
      - series: baton_ready{group="faulty", instance="faulty"}
        values: 0+0x40
      - series: baton_stalled{group="healthy", instance="healthy"}
        values: 0+0x40
      - series: baton_stalled{group="faulty", instance="faulty"}
        values: 1+0x40
      - series: baton_throttling{group="healthy", instance="healthy"}
        values: 0+0x40
      - series: baton_throttling{group="faulty", instance="faulty"}
        values: 1+0x40
      - series: baton_swaps_rolled_back_total{group="healthy", instance="healthy"}
        values: 1+0x40
      - series: baton_swaps_rolled_back_total{group="faulty", instance="faulty"}
        values: 0+1x40
      - series: baton_archive_failures_total{group="healthy", instance="healthy"}
        values: 1+0x40
      - series: baton_archive_failures_total{group="faulty", instance="faulty"}
        values: 0+1x40
      - series: baton_archive_snapshot_failures_total{group="healthy", instance="healthy"}
        values: 1+0x40
      - series: baton_archive_snapshot_failures_total{group="faulty", instance="faulty"}
        values: 0+1x40
      - series: baton_evictions_total{group="healthy", instance="healthy"}
        values: 1+0x40
      - series: baton_evictions_total{group="faulty", instance="faulty"}
        values: 0+1x40
      - series: baton_sends_refused_total{group="healthy", instance="healthy", reason="backpressure"}
        values: 1+0x40
      - series: baton_sends_refused_total{group="faulty", instance="faulty", reason="backpressure"}
        values: 0+1x40
      - series: baton_send_latency_seconds_bucket{group="healthy", instance="healthy", le="0.1"}
        values: 0+100x40
      - series: baton_send_latency_seconds_bucket{group="faulty", instance="faulty", le="0.1"}
        values: 0+98x40
      - series: baton_send_latency_seconds_bucket{group="healthy", instance="healthy", le="0.2"}
        values: 0+100x40
      - series: baton_send_latency_seconds_bucket{group="faulty", instance="faulty", le="0.2"}
        values: 0+100x40
      - series: baton_send_latency_seconds_bucket{group="healthy", instance="healthy", le="+Inf"}
        values: 0+100x40
      - series: baton_send_latency_seconds_bucket{group="faulty", instance="faulty", le="+Inf"}
        values: 0+100x40
      - series: baton_has_majority{group="stopped", instance="stopped"}
        values: 0+0x40
      - series: baton_ready{group="stopped", instance="stopped"}
        values: 0+0x40
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="BatonNoMajority", group="stopped"}', value: 1 }
          - { labels: '{alertname="BatonGroupStalled", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonMemberDown"}', value: 1 }
          - { labels: '{alertname="BatonModuleRolledBack", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonArchiveFailed", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonArchiveSnapshotFailed", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonMemberNotReady", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonMemberThrottlesSenders", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonMemberEvicted", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonBackpressure", group="faulty"}', value: 1 }
          - { labels: '{alertname="BatonHighLatency", group="faulty"}', value: 1 }
  - interval: 15s
    input_series:
      - series: up{job="baton", instance="first"}
        values: 1 0+0x8
      - series: up{job="baton", instance="second"}
        values: 1 0+0x8
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="BatonGroupDown"}', value: 1 }
  # The certificates expire in 6, 29 and 31 days.
  - interval: 15s
    input_series:
      - series: baton_certificate_expiry_timestamp_seconds{instance="week"}
        values: 518400+0x8
      - series: baton_certificate_expiry_timestamp_seconds{instance="month"}
        values: 2505600+0x8
      - series: baton_certificate_expiry_timestamp_seconds{instance="healthy"}
        values: 2678400+0x8
      - series: up{job="baton", instance="healthy"}
        values: 1+0x8
    promql_expr_test:
      - expr: count by (instance, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{instance="week", severity="critical"}', value: 1 }
          - { labels: '{instance="week", severity="warning"}', value: 1 }
          - { labels: '{instance="month", severity="warning"}', value: 1 }
