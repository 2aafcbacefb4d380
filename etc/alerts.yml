# Example Prometheus alert rules. They assume the job name "baton". See docs/monitoring.md.
groups:
  - name: baton
    rules:
      - alert: BatonGroupDown
        expr: absent(up{job="baton"} == 1)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No member of the job baton answers."
      - alert: BatonNoMajority
        expr: max by (group) (baton_has_majority) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No member of {{ $labels.group }} has a majority, so every send is refused."
      - alert: BatonGroupStalled
        expr: min by (group) (baton_stalled and baton_has_majority == 1) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.group }} accepts no messages. 'baton status' has the cause."
      - alert: BatonModuleRolledBack
        expr: max by (group) (increase(baton_swaps_rolled_back_total[15m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A module failed in {{ $labels.group }}. 'baton history' has the cause."
      - alert: BatonArchiveFailed
        expr: increase(baton_archive_failures_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not write its archive. Its log has the cause."
      - alert: BatonArchiveSnapshotFailed
        expr: increase(baton_archive_snapshot_failures_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} could not write a snapshot, so its archive grows. Its log has the cause."
      - alert: BatonCertificateExpiresThisWeek
        expr: baton_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} opens no connection once its certificate has expired. Renew it now."
      - alert: BatonCertificateExpiresThisMonth
        expr: baton_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: BatonMemberDown
        expr: up{job="baton"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down, or its member has terminated."
      - alert: BatonMemberNotReady
        expr: baton_ready == 0 and on (group) baton_has_majority == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz has the cause."
      - alert: BatonMemberThrottlesSenders
        expr: baton_throttling == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Senders wait for {{ $labels.instance }}. 'baton status' has the cause."
      - alert: BatonHostDelaysMessages
        expr: baton_delays_messages == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} delays messages ({{ $labels.cause }}). 'baton latency' has the figures."
      - alert: BatonMemberEvicted
        expr: max by (group) (increase(baton_evictions_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.group }} evicted a member. 'baton status' has the cause."
      - alert: BatonBackpressure
        expr: rate(baton_sends_refused_total{reason="backpressure"}[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses sends, because its send buffer is full."
      - alert: BatonHighLatency
        expr: max by (group) (histogram_quantile(0.99, rate(baton_send_latency_seconds_bucket[1m]))) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The worst member of {{ $labels.group }} has a p99 latency above 100 ms."
