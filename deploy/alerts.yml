# Example alerts for Prometheus. docs/runbooks.md says what to do about each.
# They expect one job named `kore` for each cluster, with every node as a target: see prometheus.yml.
groups:
  - name: kore
    rules:
      - alert: KoreNodeDown
        expr: up{job="kore"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer, so its partitions are one copy short."
          runbook: docs/runbooks.md#korenodedown

      # An election takes well under a second. A group that has no leader for this long has no majority.
      - alert: KoreQuorumLost
        expr: max by (job) (kore_raft_groups{state="leaderless"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "At least {{ $value }} Raft groups have no leader. Requests to them fail."
          runbook: docs/runbooks.md#korequorumlost

      # No node is left to report that there is no leader.
      - alert: KoreClusterDown
        expr: max by (job) (up{job="kore"}) == 0 or absent(up{job="kore"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node answers.
          runbook: docs/runbooks.md#koreclusterdown

      - alert: KoreNodeNotReady
        expr: kore_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but serves no clients."
          runbook: docs/runbooks.md#korenodenotready

      # A sync that never ends is in no bucket, so the second half looks for one of those.
      - alert: KoreSlowDisk
        expr: |
          histogram_quantile(0.9, rate(kore_wal_sync_duration_seconds_bucket[1m])) > 0.05
          or
          (kore_wal_syncs_in_progress > 0 and rate(kore_wal_sync_duration_seconds_count[1m]) == 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "On {{ $labels.instance }}, a tenth of the log's syncs take over 50 ms, or one hangs."
          runbook: docs/runbooks.md#koreslowdisk

      # Without the instance, and over a minute, so that it goes on firing when the coordinator moves.
      - alert: KoreGroupLagging
        expr: max by (job, group, stream) (max_over_time(kore_group_lag_events[1m])) > 10000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} is {{ $value }} events behind {{ $labels.stream }}."
          runbook: docs/runbooks.md#koregrouplagging

      - alert: KoreGroupRetrying
        expr: max by (job, group, stream) (max_over_time(kore_group_partitions_retrying[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} is retrying an event in {{ $value }} partitions of {{ $labels.stream }}."
          runbook: docs/runbooks.md#koregroupretrying

      # `resets` counts the times that the longest stall ended.
      - alert: KoreGroupStalled
        expr: >
          max by (job, group, stream)
          (min_over_time(kore_group_stalled_seconds[5m]) > 0 and resets(kore_group_stalled_seconds[5m]) == 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} is stuck in a partition of {{ $labels.stream }}."
          runbook: docs/runbooks.md#koregroupstalled

      - alert: KoreStreamFull
        expr: kore_streams_full > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A stream has reached its quota on {{ $labels.instance }}, and refuses events."
          runbook: docs/runbooks.md#korestreamfull

      - alert: KoreNearLimit
        expr: kore_resource_used_bytes / kore_resource_limit_bytes > 0.75
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its {{ $labels.resource }}. At 85% it refuses new data."
          runbook: docs/runbooks.md#korenearlimit

      - alert: KoreTierFailing
        expr: kore_problems{kind="tier"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use the tier, or is far behind with its uploads."
          runbook: docs/runbooks.md#koretierfailing

      - alert: KoreCertificateExpiring
        expr: kore_certificate_left_seconds < kore_certificate_warning_seconds
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority's, expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#korecertificateexpiring

      - alert: KoreCertificateExpiring
        expr: kore_certificate_left_seconds < kore_certificate_warning_seconds / 10
        labels: { severity: critical }
        annotations:
          summary: "In {{ $value | humanizeDuration }}, nobody can connect to {{ $labels.instance }}. Renew its certificate."
          runbook: docs/runbooks.md#korecertificateexpiring

      - alert: KoreBatchesUndecided
        expr: max by (job) (kore_oldest_intent_age_seconds) > 10
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "An undecided batch has held its keys for {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#korebatchesundecided

      - alert: KoreRequestsNotAttempted
        expr: |
          sum by (job, reason) (rate(kore_requests_not_attempted_total{reason!~"not_leader|invalid"}[1m]))
          > on (job) group_left 0.01 * sum by (job) (rate(kore_requests_total[1m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of requests are not attempted, as {{ $labels.reason }}."
          runbook: docs/runbooks.md#korerequestsnotattempted

      - alert: KoreOverloaded
        expr: avg_over_time(kore_admitted_ratio[1m]) < 0.95
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and takes {{ $value | humanizePercentage }} of some gets."
          runbook: docs/runbooks.md#koreoverloaded

      - alert: KoreSlowCommits
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(kore_request_duration_seconds_bucket{kind="batch"}[1m]))) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "One batch in a hundred takes {{ $value | humanizeDuration }} or more."
          runbook: docs/runbooks.md#koreslowcommits

      # Each of a node's groups has, on average, changed its leader more than once a minute.
      - alert: KoreFrequentElections
        expr: |
          increase(kore_leader_changes_total[5m]) > 5 * sum without (state) (kore_raft_groups)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The Raft groups on {{ $labels.instance }} keep changing their leaders."
          runbook: docs/runbooks.md#korefrequentelections

      - alert: KoreRecoveryStalled
        expr: kore_replicas_recovering > 0 and delta(kore_replicas_recovering[5m]) >= 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are not getting past {{ $labels.step }}."
          runbook: docs/runbooks.md#korerecoverystalled

      - alert: KoreNodeProblem
        expr: kore_problems{kind!~"no_majority|no_leader|undecided|near_limit|waiting|restoring|missing_history|tier"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}."
          runbook: docs/runbooks.md#korenodeproblem
