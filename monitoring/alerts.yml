# Prometheus alerts for Quorate. docs/monitoring.md says what to do about each.
# They expect one scrape job for each cluster, with a name that starts with "quorate".
groups:
  - name: quorate-cluster
    rules:
      # Every node reports on the whole cluster. The median is not swayed by a few that are cut off.
      - record: job_state:quorate_shards:median
        expr: quantile by (job, state) (0.5, quorate_shards)

      - alert: QuorateSlotsUnavailable
        expr: sum by (job) (job_state:quorate_shards:median{state=~"down|electing|read-only"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} take no writes"

      # The other alerts of this group need a node that answers.
      # A pod that does not run is no target, so a job that has lost all its targets counts as down for a day.
      - alert: QuorateClusterDown
        expr: |
          group by (job) (last_over_time(up{job=~"quorate.*"}[1d]))
            unless on (job) (up == 1 unless on (job, instance) sum by (job, instance) (quorate_shards) == 0)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node of {{ $labels.job }} both answers and belongs to a cluster"

      - alert: QuorateVotersScarce
        expr: sum by (job) (quorate_roll_seated) <= max by (job) (quorate_roll_seats > 0) / 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} voters of {{ $labels.job }} answer, too few for a failover"

      - alert: QuorateShardsShort
        expr: job_state:quorate_shards:median{state="short"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} are short of copies"

      - alert: QuorateMachineSlow
        expr: count by (job, host, rack) (max_over_time(quorate_slow_copy[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Shards of {{ $labels.job }} are routing around host {{ $labels.host }} in rack {{ $labels.rack }}"

      - alert: QuorateFailsRecurring
        expr: count_over_time((sum by (job) (increase(quorate_fails_declared_total[5m])) > 0)[1h:5m]) >= 4
        labels: { severity: warning }
        annotations:
          summary: "Nodes of {{ $labels.job }} were declared FAIL in {{ $value }} of the last twelve spans of 5 minutes"

      - alert: QuorateWritesInDoubt
        expr: sum by (job) (increase(quorate_requests_in_doubt_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Clients of {{ $labels.job }} got INDOUBT"

  - name: quorate-node
    rules:
      - alert: QuorateNodeDown
        expr: up{job=~"quorate.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: QuorateNodeProblem
        expr: quorate_problem == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a problem of the kind {{ $labels.kind }}"

      - alert: QuorateDiskFailing
        expr: |
          quorate_disk_failing == 1
            or ignoring (outcome) increase(quorate_snapshots_total{outcome="failed"}[5m]) > 0
            or ignoring (outcome) increase(quorate_vote_syncs_total{outcome="failed"}[5m]) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its folder"

      - alert: QuorateDiskLow
        expr: quorate_disk_free_bytes < 2.5 * quorate_memory_data_bytes + 250 * 2^20
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free, which may not hold its next snapshot and log"

      - alert: QuorateMemoryHigh
        expr: quorate_memory_data_bytes / (quorate_memory_limit_bytes > 0) > 0.85 unless rate(quorate_keys_evicted_total[15m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is at {{ $value | humanizePercentage }} of maxmemory"

      - alert: QuorateOutOfMemory
        expr: increase(quorate_errors_total{code="OOM"}[2m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses writes with OOM"

      - alert: QuorateShedding
        expr: |
          increase(quorate_requests_shed_total[2m]) > 0
            or (quorate_requests_shed_total unless quorate_requests_shed_total offset 2m
              unless on (job, instance) up offset 2m == 0)
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} is overloaded, and sheds requests{{ with $labels.user }} of the user {{ . }}{{ end }}"

      - alert: QuorateConfirmationSlow
        expr: histogram_quantile(0.99, rate(quorate_confirmation_wait_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of replies from {{ $labels.instance }} wait over {{ $value | humanizeDuration }} for replicas"

      - alert: QuorateClientsNearLimit
        expr: quorate_clients / quorate_clients_limit > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of the connections that it allows"

      - alert: QuoratePeersRejected
        expr: sum without (kind) (rate(quorate_peer_rejections_total[5m])) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing traffic on its bus port"

      - alert: QuorateStandbyBehind
        expr: max by (job) (quorate_standby_lag_seconds > 2 or quorate_problem{kind="standby"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} has a standby, or is one, that is over 2 s behind or does not follow"

  # Scrape gateways in a job whose name does not start with "quorate", so that they do not pass for nodes.
  - name: quorate-gateway
    rules:
      - alert: QuorateGatewayFailing
        expr: sum without (outcome) (increase(quorate_gateway_requests_failed_total[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "The gateway {{ $labels.instance }} has answered requests with TRYAGAIN or INDOUBT"

      - alert: QuorateGatewayShedding
        expr: |
          increase(quorate_gateway_requests_shed_total[2m]) > 0
            or (quorate_gateway_requests_shed_total unless quorate_gateway_requests_shed_total offset 2m
              unless on (job, instance) up offset 2m == 0)
        labels: { severity: critical }
        annotations:
          summary: "The gateway {{ $labels.instance }} is overloaded, and sheds requests. Its log names the user"

      - alert: QuorateGatewayAdrift
        expr: quorate_gateway_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The gateway {{ $labels.instance }} reaches no node"
