# Alert rules for trimfan. docs/monitoring.md explains the metrics and what to do about each alert.
groups:
  - name: trimfan-promises
    rules:
      # Promise 1: every score is exact. Checksums keep a corrupt frame from becoming a wrong score.
      - alert: TrimfanCorruptFrames
        expr: >-
          increase(trimfan_root_protocol_errors_total[10m]) > 0
          or increase(trimfan_leaf_protocol_errors_total[10m]) > 0
        labels: {severity: warning, promise: "1"}
        annotations:
          summary: "{{ $labels.instance }} discarded corrupt or malformed frames."

      # Promise 2: no leaf scores without a feature that it requires. A rollout should need no resend.
      - alert: TrimfanSignatureRejections
        expr: rate(trimfan_leaf_rejections_total{reason="SIGNATURE_MISMATCH"}[2m]) > 0
        for: 5m
        labels: {severity: warning, promise: "2"}
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting payloads with another signature."

      - alert: TrimfanUnscoredCandidates
        expr: >-
          sum by (model, version) (rate(trimfan_root_unscored_candidates_total[2m]))
          / sum by (model, version) (rate(trimfan_root_candidates_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical, promise: "2"}
        annotations:
          summary: "{{ $labels.model }} version {{ $labels.version }} leaves over 1% of candidates unscored."

      # Promise 3: inside the deadline, a response covers all partitions or lists the missing ones.
      - alert: TrimfanLateResponses
        expr: sum(rate(trimfan_api_late_responses_total[2m])) / sum(rate(trimfan_root_responses_total[2m])) > 0.001
        for: 2m
        labels: {severity: critical, promise: "3"}
        annotations:
          summary: Over 0.1% of responses miss their deadline.

      - alert: TrimfanMissingPartitions
        expr: sum(rate(trimfan_api_partial_responses_total[2m])) / sum(rate(trimfan_root_responses_total[2m])) > 0.001
        for: 2m
        labels: {severity: critical, promise: "3"}
        annotations:
          summary: Over 0.1% of responses list a missing partition.

      # Promise 4: a leaf receives at most 1.1 times its required bytes, if those average 1 KB or more.
      - alert: TrimfanExcessBytes
        expr: >-
          rate(trimfan_leaf_received_bytes_total[2m]) / rate(trimfan_leaf_required_bytes_total[2m]) > 1.1
          and rate(trimfan_leaf_required_bytes_total[2m])
          >= 1024 * sum without (model, version) (rate(trimfan_leaf_scored_requests_total[2m]))
        for: 5m
        labels: {severity: warning, promise: "4"}
        annotations:
          summary: "{{ $labels.instance }} receives over 1.1 times its required bytes."

      # Promise 5: a rollback takes effect within 30 seconds. A root without the registry cannot judge that.
      - alert: TrimfanRolloutNotConverged
        expr: max(trimfan_root_unconverged_leaves and trimfan_root_registry_connected == 1) > 0
        for: 30s
        labels: {severity: critical, promise: "5"}
        annotations:
          summary: Leaves have served another version than their deployment selects for 30 seconds.

  - name: trimfan-causes
    rules:
      # The rules on roots' metrics are silent when no root reports.
      - alert: TrimfanNoRoot
        expr: absent(trimfan_root_responses_total)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No root is running.

      - alert: TrimfanNodeDown
        expr: up{job="trimfan"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: TrimfanPartitionUnavailable
        expr: max(trimfan_root_unavailable_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A root has no healthy replica of a partition.

      # One slow root sees every partition as slow, so most roots must agree.
      - alert: TrimfanPartitionDegraded
        expr: >-
          count by (partition, state) (trimfan_root_degraded_partition{state=~"slow|last_leaf"})
          > scalar(count(trimfan_root_slow_leaves)) / 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} is in the state {{ $labels.state }}."

      - alert: TrimfanPartitionNearCapacity
        expr: avg by (partition) (trimfan_leaf_utilization * on (instance) group_left (partition) trimfan_leaf_info) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} uses over 80% of its capacity."

      # Hosts that steal CPU time saturate a partition at any utilization. The mean wait is over 10 ms and three frames' scoring.
      - alert: TrimfanPartitionSaturated
        expr: >-
          sum by (partition) (rate(trimfan_leaf_queue_seconds_total[2m]) * on (instance) group_left (partition) trimfan_leaf_info)
          > 0.01 * sum by (partition) (rate(trimfan_leaf_scored_requests_total[2m]) * on (instance) group_left (partition) trimfan_leaf_info)
          > 3 * sum by (partition) (rate(trimfan_leaf_scoring_seconds_total[2m]) * on (instance) group_left (partition) trimfan_leaf_info)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Frames queue at the leaves of partition {{ $labels.partition }}."

      # The limit is three times the median leaf's delay, and from 30 to 100 ms, as on the status page.
      - alert: TrimfanSlowLeaf
        expr: >-
          rate(trimfan_leaf_delay_seconds_sum[2m]) / (rate(trimfan_leaf_delay_seconds_count[2m]) > 0)
          * on (instance) group_left (leaf, partition) trimfan_leaf_info
          > scalar(clamp(3 * quantile(0.5,
          rate(trimfan_leaf_delay_seconds_sum[2m]) / (rate(trimfan_leaf_delay_seconds_count[2m]) > 0)), 0.03, 0.1))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Leaf {{ $labels.leaf }} of partition {{ $labels.partition }} keeps reading its frames late."

      - alert: TrimfanLeafLoadFailed
        expr: trimfan_leaf_load_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load a version or its rows."

      # An idle leaf pauses its stream, and lags on purpose.
      - alert: TrimfanLeafLagging
        expr: trimfan_leaf_lagging == 1 and trimfan_leaf_stream_paused == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lagged behind the publishers for 5 minutes."

      - alert: TrimfanRolledBack
        expr: time() - max by (model) (trimfan_root_last_rollback_timestamp_seconds) < 600
        labels: {severity: info}
        annotations:
          summary: "Model {{ $labels.model }} was rolled back."

      # Unlike the store nodes' metrics, this covers every kind of store, and the network to it.
      - alert: TrimfanStoreUnreachable
        expr: max(trimfan_root_unreachable_store_shards) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A shard of the feature store does not answer a root.

      # A shard whose nodes have all stopped has no series, so the second part looks a day back.
      - alert: TrimfanStoreUnwritable
        expr: >-
          max by (shard) (trimfan_store_writable) == 0
          or (max by (shard) (max_over_time(trimfan_store_writable[1d])) unless max by (shard) (trimfan_store_writable))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} of the feature store accepts no writes."

      # Only a shard's leader counts the healthy voters.
      - alert: TrimfanStoreLostRedundancy
        expr: max by (shard) (trimfan_store_healthy_voters) < max by (shard) (trimfan_store_voters)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} of the feature store lacks a voter. Restarting another one would stop it."

      - alert: TrimfanStoreVoteGuardWaiting
        expr: trimfan_store_vote_guard_waiting == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not vote until it has reached both other voters of its shard."

      - alert: TrimfanStoreZoneRisk
        expr: max by (shard) (trimfan_store_zone_risk) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone may stop shard {{ $labels.shard }} of the feature store."

      # Only a Valkey or Redis server can be regressed, after it restarts with old data.
      - alert: TrimfanStoreLostWrites
        expr: max(trimfan_root_store_shards{state="regressed"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A shard of the feature store lacks acknowledged writes, and is neither read nor written.

      - alert: TrimfanChangeFeedUnproven
        expr: min(avg_over_time(trimfan_root_feed_proven_ratio[2m])) < 0.99
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A root cannot prove that it learns of every feature change, so its cached rows expire.

      # Without publishers the age is 0. From 29 s, every request fetches all of its rows.
      - alert: TrimfanIndexOutdated
        expr: max(trimfan_root_index_age_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: A root's index of resident rows has had no proof from a publisher for over 10 seconds.

      # Counts the publishers with a whole and recent table, in a cluster that has had any within a day.
      - alert: TrimfanPublisherLostRedundancy
        expr: >-
          (count(trimfan_publisher_proof_age_seconds < 10) or vector(0)) < 2
          and on () count(last_over_time(trimfan_publisher_active[1d])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Fewer than two publishers have a current table, so after the next failure roots fetch every row until a publisher has read the store again.

      - alert: TrimfanOverload
        expr: sum(rate(trimfan_root_refused_requests_total[2m])) / sum(rate(trimfan_root_responses_total[2m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Roots refuse over 0.1% of requests.

      - alert: TrimfanRegistryUnreachable
        expr: min(trimfan_root_registry_connected) == 0 or min(trimfan_registry_serving) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A root has lost the registry, or a registry member is not serving.

      # A member that is down has no series, so this looks an hour back.
      - alert: TrimfanRegistryZoneRisk
        expr: >-
          2 * count by (zone) (last_over_time(trimfan_registry_zone_members[1h]))
          >= scalar(count(last_over_time(trimfan_registry_zone_members[1h])) > 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loss of zone {{ $labels.zone }} would end the registry's quorum."
