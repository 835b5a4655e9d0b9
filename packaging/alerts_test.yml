# promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster raises no alert, even while a host restarts
    interval: 15s
    input_series:
      - {series: 'burst_gateway_decision_seconds_bucket{decision="accepted", le="0.05"}', values: 0+1000x40}
      - {series: 'burst_gateway_decision_seconds_count{decision="accepted"}', values: 0+1000x40}
      - {series: 'burst_gateway_decision_seconds_count{decision="unconfirmed"}', values: 0x40}
      - {series: 'burst_ledger_start_latency_seconds_bucket{le="0.3"}', values: 0+995x40}
      - {series: burst_ledger_start_latency_seconds_count, values: 0+1000x40}
      - {series: burst_ledger_backlog_age_seconds, values: 900x40}
      - {series: 'burst_ledger_refused_total{cause="max_concurrency"}', values: 0+100x40}
      - {series: 'burst_origin_requests_total{verdict="second_read"}', values: 0+1x40}
      - {series: 'burst_raft_recovering_replicas{instance="store-0"}', values: 3x4 0x35}
      - {series: 'up{job="burst", instance="host-0"}', values: 1x28 0x11}
      - {series: burst_ledger_available_bytes, values: 9000000-1000x40}
      - {series: burst_certificate_expiry_timestamp_seconds, values: 31536000x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: []}

  - name: every alert fires on its own symptom
    interval: 15s
    input_series:
      - {series: 'burst_gateway_decision_seconds_bucket{decision="accepted", le="0.05"}', values: 0+900x40}
      - {series: 'burst_gateway_decision_seconds_count{decision="accepted"}', values: 0+1000x40}
      - {series: 'burst_gateway_decision_seconds_count{decision="unconfirmed"}', values: 0+50x40}
      - {series: 'burst_ledger_start_latency_seconds_bucket{le="0.3"}', values: 0+980x40}
      - {series: burst_ledger_start_latency_seconds_count, values: 0+1000x40}
      - {series: burst_ledger_backlog_age_seconds, values: 1300x40}
      - {series: 'burst_ledger_completed_total{outcome="attempts_exhausted"}', values: 0x9 1x30}
      - {series: 'burst_ledger_refused_total{cause="capacity"}', values: 0+100x40}
      - {series: 'burst_origin_requests_total{verdict="excess_read"}', values: 0x9 1x30}
      - {series: 'burst_chunk_hash_failures_total{instance="host-0"}', values: 0x9 1x30}
      - {series: 'burst_raft_recovering_replicas{instance="store-0"}', values: 0x40}
      - {series: 'burst_raft_disk_stalled{instance="store-0"}', values: 1x40}
      - {series: 'burst_raft_led_groups{instance="store-1"}', values: 4 4 stale}
      - {series: 'up{job="burst", instance="store-1"}', values: 1 1 0x38}
      - {series: 'up{job="burst", instance="host-0"}', values: 1 1 0x38}
      - {series: burst_ledger_available_bytes, values: 0x40}
      - {series: burst_certificate_expiry_timestamp_seconds, values: 86400x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 9m
        exp_samples: [{labels: "{}", value: 13}]

  - name: error rates are by function, across stores, and include a series' first count
    interval: 15s
    input_series:
      - {series: 'burst_invocations_total{instance="store-0", function="busy", outcome="success"}', values: 0+100000x40}
      - {series: 'burst_invocations_total{instance="store-0", function="busy", outcome="function_error"}', values: 0+100x40}
      - {series: 'burst_invocations_total{instance="store-0", function="flaky", outcome="success"}', values: 0+90x40}
      - {series: 'burst_invocations_total{instance="store-1", function="flaky", outcome="function_error"}', values: 0+10x40}
      - {series: 'burst_invocations_total{instance="store-0", function="rare", outcome="function_error"}', values: _x34 3x5}
      - {series: 'burst_invocations_total{instance="store-0", function="fixed", outcome="function_error"}', values: 50x40}
      - {series: 'burst_invocations_total{instance="store-0", function="fixed", outcome="success"}', values: 0+1x40}
      - {series: 'burst_invocations_total{instance="store-0", function="fixed", outcome="cancelled"}', values: 0+100x40}
      - {series: 'burst_invocations_total{instance="store-0", function="flaky", outcome="cancelled"}', values: 0+100000x40}
      - {series: 'up{job="burst", instance="store-0"}', values: 1x40}
    alert_rule_test:
      - alertname: BurstFunctionFailing
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, function: rare}
            exp_annotations: {summary: 100% of the invocations of rare fail.}
      - alertname: BurstFunctionErrorRateHigh
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, function: flaky}
            exp_annotations: {summary: 10% of the invocations of flaky fail.}

  - name: old errors raise no alert after a missed scrape, or in a new Prometheus
    interval: 1m
    input_series:
      - {series: 'burst_invocations_total{instance="store-0", function="fixed", outcome="function_error"}', values: 50x9 stale 50x9}
      - {series: 'burst_invocations_total{instance="store-0", function="fixed", outcome="success"}', values: 0+1x9 stale 11+1x9}
      - {series: 'up{job="burst", instance="store-0"}', values: 1x9 0 1x9}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertname=~"BurstFunction.*"}[20m])', eval_time: 20m, exp_samples: []}

  - name: only a host that drops lines is named
    interval: 15s
    input_series:
      - {series: 'burst_log_dropped_lines_total{instance="host-0", cause="queue_full"}', values: 0x9 5x30}
      - {series: 'burst_log_dropped_lines_total{instance="host-1", cause="queue_full"}', values: 0x40}
    alert_rule_test:
      - alertname: BurstLogsDropped
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, instance: host-0, cause: queue_full}
            exp_annotations: {summary: "host-0 drops handlers' output, with the cause queue_full."}

  - name: an outage and nodes that are cut off raise alerts although every scrape succeeds
    interval: 15s
    input_series:
      - {series: 'burst_gateway_decision_seconds_count{decision="accepted"}', values: 500x40}
      - {series: 'burst_gateway_decision_seconds_count{decision="refused"}', values: 0+10x40}
      - {series: 'burst_cluster_reachable{instance="gateway-0"}', values: 0x40}
      - {series: 'burst_cluster_reachable{instance="gateway-1"}', values: 1x40}
      - {series: burst_cluster_leaderless_groups, values: 13x40}
      - {series: burst_cluster_replicated, values: 0x40}
      - {series: 'burst_cluster_unavailable_nodes{role="store"}', values: 2x40}
      - {series: 'burst_cluster_unavailable_nodes{role="host"}', values: 1x40}
      - {series: 'burst_cluster_unavailable_nodes{role="scheduler"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, instance, role) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="BurstMostInvocationsRefused"}', value: 1}
          - {labels: '{alertname="BurstGroupsWithoutLeader"}', value: 1}
          - {labels: '{alertname="BurstGatewayCutOff", instance="gateway-0"}', value: 1}
          - {labels: '{alertname="BurstStoreUnreachable"}', value: 1}
          - {labels: '{alertname="BurstReplicasMissing"}', value: 1}
          - {labels: '{alertname="BurstNodeUnavailable", role="host"}', value: 1}

  - name: neither a function's cap nor a store's short restart raises an alert
    interval: 15s
    input_series:
      - {series: 'burst_gateway_decision_seconds_count{decision="accepted"}', values: 0+10x40}
      - {series: 'burst_gateway_decision_seconds_count{decision="refused"}', values: 0+90x40}
      - {series: 'burst_ledger_refused_total{cause="max_concurrency"}', values: 0+90x40}
      - {series: burst_cluster_reachable, values: 1x40}
      - {series: burst_cluster_leaderless_groups, values: 0x9 4 0x30}
      - {series: burst_cluster_replicated, values: 1x9 0x8 1x22}
      - {series: 'burst_cluster_unavailable_nodes{role="store"}', values: 0x9 1 1 1 0x28}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[9m])', eval_time: 9m, exp_samples: []}

  - name: counts from before the first scrape of a process raise alerts, which resolve
    interval: 1m
    input_series:
      - {series: 'up{job="burst", instance="node-0"}', values: 1 0x18 1x15}
      - {series: 'process_start_time_seconds{job="burst", instance="node-0"}', values: -9000 stale _x18 1190x15}
      - {series: 'burst_chunk_hash_failures_total{instance="node-0"}', values: 0 stale _x18 20x15}
      - {series: 'burst_ledger_completed_total{instance="node-0", outcome="attempts_exhausted"}', values: 0 stale _x18 1x15}
      - {series: 'burst_origin_requests_total{instance="node-0", verdict="excess_read"}', values: 0 stale _x18 1x15}
      - {series: 'burst_log_dropped_lines_total{instance="node-0", cause="queue_full"}', values: 0 stale _x18 1x15}
      - {series: 'burst_invocations_total{instance="node-0", function="rare", outcome="function_error"}', values: _x20 3x15}
      # A restart to the same count shows no counter reset.
      - {series: 'process_start_time_seconds{job="burst", instance="node-1"}', values: -9000x19 1190x15}
      - {series: 'burst_chunk_hash_failures_total{instance="node-1"}', values: 20x35}
      # Neither an old count nor a restart without a count raises an alert.
      - {series: 'process_start_time_seconds{job="burst", instance="node-2"}', values: -9000x35}
      - {series: 'burst_chunk_hash_failures_total{instance="node-2"}', values: 20x35}
      - {series: 'process_start_time_seconds{job="burst", instance="node-3"}', values: -9000x19 1190x15}
      - {series: 'burst_chunk_hash_failures_total{instance="node-3"}', values: 0x35}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="BurstChunkHashFailures", instance="node-0"}', value: 1}
          - {labels: '{alertname="BurstChunkHashFailures", instance="node-1"}', value: 1}
          - {labels: '{alertname="BurstAttemptsExhausted"}', value: 1}
          - {labels: '{alertname="BurstOriginReadBudgetExceeded"}', value: 1}
          - {labels: '{alertname="BurstLogsDropped", instance="node-0"}', value: 1}
          - {labels: '{alertname="BurstFunctionFailing"}', value: 1}
      - {expr: ALERTS, eval_time: 31m, exp_samples: []}

  - name: a function that has used up its share of the space raises an alert
    interval: 15s
    input_series:
      - {series: 'burst_ledger_available_bytes{instance="store-0"}', values: 313036x40}
      - {series: 'burst_ledger_space_shortage{instance="store-0"}', values: 0x40}
      - {series: 'burst_ledger_space_shortage{instance="store-1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: BurstResultSpaceLow, eval_time: 4m, exp_alerts: []}
      - alertname: BurstResultSpaceLow
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The store that `burst status` names is running out of room for results. Without it, new invocations get 429."}

  - name: a series of the previous process hides no failure after a restart
    interval: 15s
    input_series:
      - {series: 'up{job="burst", instance="store-0"}', values: 1x100}
      - {series: 'process_start_time_seconds{job="burst", instance="store-0"}', values: -9000x39 590x60}
      - {series: 'burst_invocations_total{instance="store-0", function="early", outcome="function_error"}', values: 30x39 stale _x7 120x52}
      - {series: 'burst_invocations_total{instance="store-0", function="late", outcome="function_error"}', values: 20x39 stale _x23 60x36}
    promql_expr_test:
      - expr: sum by (function) (function:burst_invocation_failures:increase5m) > 0
        eval_time: 13m
        exp_samples: [{labels: '{function="early"}', value: 120}]
      - expr: sum by (function) (function:burst_invocation_failures:increase5m) > 0
        eval_time: 18m
        exp_samples: [{labels: '{function="late"}', value: 60}]
      - {expr: 'ALERTS{alertname=~"BurstFunction.*"}', eval_time: 22m, exp_samples: []}
    alert_rule_test:
      - alertname: BurstFunctionFailing
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: critical, function: late}
            exp_annotations: {summary: 100% of the invocations of late fail.}
