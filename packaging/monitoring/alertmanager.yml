# Copy the inner route, and the inhibit rule, into your own file.
route:
  receiver: on-call
  routes:
    - matchers: ['alertname=~"Hopscope.*"']
      receiver: on-call
      # A group for each incident, so a new one never waits behind another.
      group_by: [alertname, key]
      # The default of 30s is longer than it takes to name a fault.
      group_wait: 0s
      group_interval: 10s
      repeat_interval: 4h
      routes:
        - matchers: ['severity="warning"', 'fault_severity!="critical"']
          receiver: tickets
        # One incident for each verdict. It stays open when the fault is lost from sight.
        - matchers: ['verdict!=""']
          group_by: [cluster, verdict]

inhibit_rules:
  - source_matchers: ['alertname="HopscopeBlind"']
    target_matchers: ['alertname="HopscopeSitesBehind"']
    equal: [cluster]

receivers:
  - name: on-call
    # Put your pager here.
    webhook_configs:
      - url: http://127.0.0.1:5001/
        send_resolved: true
  # Put your ticket queue or chat room here. As it stands, warnings show only in Alertmanager.
  - name: tickets
