# Prometheus alerts for burst's five promises. docs/monitoring.md explains each one.
# They assume one cluster, scraped as the job "burst".
groups:
  - name: burst-promises
    rules:
      # increase() misses what a process counts before its first scrape. If the process started within
      # the range, the counter's whole value belongs to that range.
      - record: instance:burst_uptime:seconds
        expr: time() - process_start_time_seconds{job="burst"}

      # Promise 1: a decision within 50 ms, and no accepted invocation is lost.
      - alert: BurstDecisionsSlow
        expr: |
          sum(rate(burst_gateway_decision_seconds_bucket{le="0.05"}[1m]))
            / sum(rate(burst_gateway_decision_seconds_count[1m])) < 0.999
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the decisions take 50 ms or less.
      - alert: BurstDecisionsUnconfirmed
        expr: |
          sum(rate(burst_gateway_decision_seconds_count{decision="unconfirmed"}[1m]))
            / sum(rate(burst_gateway_decision_seconds_count[1m])) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests get 503."
      - alert: BurstMostInvocationsRefused
        # This includes the gateways' own refusals, which no store counts. A function's cap is no outage.
        expr: |
          (
            sum(rate(burst_gateway_decision_seconds_count{decision="refused"}[1m]))
              - (sum(rate(burst_ledger_refused_total{cause="max_concurrency"}[1m])) or vector(0))
          ) / sum(rate(burst_gateway_decision_seconds_count[1m])) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests get 429."
      - alert: BurstGroupsWithoutLeader
        expr: max(burst_cluster_leaderless_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A gateway reaches no leader of {{ $value }} groups, so invocations or deploys fail.
      - alert: BurstGatewayCutOff
        expr: burst_cluster_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.instance }} reaches no other node, so it accepts no invocation.
      - alert: BurstInvocationStuck
        # No function's timeout exceeds 15 minutes. Lower this to suit yours.
        expr: max(burst_ledger_backlog_age_seconds) > 20 * 60
        labels: {severity: critical}
        annotations:
          summary: An accepted invocation has had no result for {{ $value | humanizeDuration }}.
      - alert: BurstAttemptsExhausted
        expr: |
          sum(
            increase(burst_ledger_completed_total{outcome="attempts_exhausted"}[10m]) > 0
              or burst_ledger_completed_total{outcome="attempts_exhausted"} and on (instance) instance:burst_uptime:seconds < 10 * 60
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: An invocation ended in a platform error after its last attempt.

      # Promise 2: a result survives the loss of any one machine.
      - alert: BurstStoreDown
        expr: up{job="burst"} == 0 and on (instance) last_over_time(burst_raft_led_groups[1d])
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Store {{ $labels.instance }} is down, so the cluster may not survive another failure.
      - alert: BurstStoreUnreachable
        expr: max(burst_cluster_unavailable_nodes{role="store"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A store is down or cut off, so the cluster may not survive another failure. `burst status` names it.
      - alert: BurstReplicasMissing
        expr: min(burst_cluster_replicated) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A group or a chunk has fewer than three current replicas. `burst status` gives the cause.
      - alert: BurstStoreNotReplicating
        expr: max by (instance) (burst_raft_recovering_replicas > 0 or burst_raft_disk_stalled > 0)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Store {{ $labels.instance }} has replicas that are not current, or a stalled disk.

      # Promise 3: a sandbox runs only verified chunks of one version.
      - alert: BurstChunkHashFailures
        expr: |
          sum by (instance) (
            increase(burst_chunk_hash_failures_total[10m]) > 0
              or burst_chunk_hash_failures_total and on (instance) instance:burst_uptime:seconds < 10 * 60
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} discarded chunks that did not match their hash. Check its disk and memory."

      # Promise 4: origin reads stay under three times a version's size.
      - alert: BurstOriginReadBudgetExceeded
        expr: |
          sum(
            increase(burst_origin_requests_total{verdict="excess_read"}[10m]) > 0
              or burst_origin_requests_total{verdict="excess_read"} and on (instance) instance:burst_uptime:seconds < 10 * 60
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: The origin is sending chunks for a third time, because the hosts have lost every copy.

      # Promise 5: p99 start latency stays under 300 ms.
      - alert: BurstStartsSlow
        expr: |
          sum(rate(burst_ledger_start_latency_seconds_bucket{le="0.3"}[1m]))
            / sum(rate(burst_ledger_start_latency_seconds_count[1m])) < 0.99
          and sum(increase(burst_ledger_start_latency_seconds_count[1m])) >= 100
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the starts take 300 ms or less.

  - name: burst-functions
    rules:
      # A series starts at its first count, which increase() alone would miss. It is new only if earlier
      # scrapes of its store succeeded without it or the store has just started, so neither a missed scrape nor a new Prometheus counts.
      # The second and third terms cover a series that the previous process had too: one that a successful scrape lacked 5 minutes ago,
      # and any series of a process that was first scraped since. increase() is larger if the previous process counted within the range.
      - record: function_outcome:burst_invocations:increase5m
        expr: |
          sum by (function, outcome) (
            (
              (burst_invocations_total unless last_over_time(burst_invocations_total[10m] offset 5m))
                unless on (instance) (
                  up{job="burst"} unless max_over_time(up{job="burst"}[10m] offset 5m) == 1
                    unless on (instance) instance:burst_uptime:seconds < 5 * 60
                )
            ) or (
              (burst_invocations_total unless burst_invocations_total offset 5m) and on (instance) up{job="burst"} offset 5m == 1
            ) or (
              (burst_invocations_total unless burst_invocations_total < increase(burst_invocations_total[5m]))
                and on (instance) instance:burst_uptime:seconds < 6 * 60
                unless on (instance) process_start_time_seconds{job="burst"} == process_start_time_seconds{job="burst"} offset 5m
            ) or increase(burst_invocations_total[5m])
          )
      - record: function:burst_invocation_failures:increase5m
        expr: sum by (function) (function_outcome:burst_invocations:increase5m{outcome!~"success|cancelled"})
      - record: function:burst_invocation_failures:ratio5m
        expr: |
          function:burst_invocation_failures:increase5m
            / sum by (function) (function_outcome:burst_invocations:increase5m{outcome!="cancelled"})
      - alert: BurstFunctionFailing
        expr: function:burst_invocation_failures:ratio5m > 0.5 and function:burst_invocation_failures:increase5m >= 3
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the invocations of {{ $labels.function }} fail."
      - alert: BurstFunctionErrorRateHigh
        expr: function:burst_invocation_failures:ratio5m > 0.02 and function:burst_invocation_failures:increase5m >= 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the invocations of {{ $labels.function }} fail."

  - name: burst-operations
    rules:
      - alert: BurstNodeDown
        # Hosts, schedulers and gateways. A store has BurstStoreDown.
        expr: up{job="burst"} == 0 unless on (instance) last_over_time(burst_raft_led_groups[1d])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} is down.
      - alert: BurstNodeUnavailable
        expr: max by (role) (burst_cluster_unavailable_nodes{role!="store"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A {{ $labels.role }} is down, cut off or faulty. `burst status` names it.
      - alert: BurstRefusingInvocations
        expr: sum by (cause) (rate(burst_ledger_refused_total{cause!="max_concurrency"}[1m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Invocations are being refused, with the cause {{ $labels.cause }}.
      - alert: BurstResultSpaceLow
        # Fires at zero, and earlier if the last hour's trend reaches zero within four hours.
        # A function that has used up its share is refused above zero, which burst_ledger_space_shortage reports.
        expr: |
          burst_ledger_available_bytes == 0
            or (predict_linear(burst_ledger_available_bytes[1h], 4 * 60 * 60) < 0 and burst_ledger_available_bytes offset 1h)
            or on () max(burst_ledger_space_shortage) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ with $labels.instance }}Store {{ . }}{{ else }}The store that `burst status` names{{ end }} is running out of room for results. Without it, new invocations get 429."
      - alert: BurstLogsDropped
        expr: |
          sum by (instance, cause) (
            increase(burst_log_dropped_lines_total[10m]) > 0
              or burst_log_dropped_lines_total and on (instance) instance:burst_uptime:seconds < 10 * 60
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops handlers' output, with the cause {{ $labels.cause }}."
      - alert: BurstCertificateExpiring
        expr: burst_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 60 * 60
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.listener }} certificate of {{ $labels.instance }} expires within two weeks.
