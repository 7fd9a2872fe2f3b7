# Hopscope sends the alerts about faults and blindness itself. These rules cover
# what it cannot say: that it is down, short of room, or unable to deliver.
groups:
  - name: hopscope
    interval: 10s
    rules:
      - alert: HopscopeDown
        expr: absent(hopscope_has_leader{job="hopscope"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No Hopscope node is up with a leader, so network faults go unseen.
      - alert: HopscopeAlertsUndelivered
        expr: hopscope_alert_delivery_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver alerts to {{ $labels.receiver }}."
      - alert: HopscopeStale
        expr: min by (job) (hopscope_stale) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Every node refuses reads as stale. This backs up HopscopeBlind.
      - alert: HopscopeNodeDown
        expr: up{job="hopscope"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, so the cluster can bear fewer failures."
      - alert: HopscopeDiskFull
        expr: hopscope_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped saving for lack of room."
      - alert: HopscopeDiskShort
        expr: hopscope_disk_short == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops raw evidence before --retain has passed."
      - alert: HopscopeHistoryBehind
        expr: hopscope_history_behind == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks some of the history, so fewer copies of it exist. Its log says why."
      - alert: HopscopeRemoteWriteBehind
        expr: time() - max by (job) (hopscope_remote_write_timestamp_seconds > 0) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Remote write is over 15 minutes behind. The leader's log says why.
      - alert: HopscopeOverloaded
        expr: avg_over_time(hopscope_pressure[1m]) > 0.15 or avg_over_time(hopscope_steady_probes_thinned[1m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is throttling agents, so verdicts come later."
      - alert: HopscopeMemoryShort
        expr: hopscope_memory_short == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near its memory limit, so its shards watch few new flows. Add nodes or memory."
      - alert: HopscopeMapFull
        expr: hopscope_maps_full > 0
        labels: {severity: warning}
        annotations:
          summary: "A shard on {{ $labels.instance }} holds as many flows as it can, so new ones are not watched."
      - alert: HopscopeInferenceFault
        expr: increase(hopscope_answers_differed_total[10m]) > 0 or increase(hopscope_solver_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Inference failed or disagreed on {{ $labels.instance }}. Run hopscope audit."
