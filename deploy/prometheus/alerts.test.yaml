# Run with: promtool test rules deploy/prometheus/alerts.test.yaml
rule_files: [alerts.yaml]
tests:
  # Below every threshold, no alert fires.
  - interval: 1m
    input_series:
      - series: trimfan_root_responses_total{instance="r0"}
        values: 0+1000x10
      - series: trimfan_root_refused_requests_total{instance="r0"}
        values: 0+0x10
      - series: trimfan_root_feed_proven_ratio{instance="r0"}
        values: 0.999+0x10
      - series: trimfan_api_late_responses_total{instance="r0"}
        values: 0+0x10
      - series: trimfan_api_partial_responses_total{instance="r0"}
        values: 0+0x10
      - series: trimfan_root_candidates_total{model="click",version="1"}
        values: 0+1000x10
      - series: trimfan_root_unscored_candidates_total{model="click",version="1",reason="FETCH_FAILED"}
        values: 0+9x10
      - series: trimfan_root_unconverged_leaves{instance="r0"}
        values: 0+0x10
      - series: trimfan_root_registry_connected{instance="r0"}
        values: 1+0x10
      - series: trimfan_root_unavailable_partitions{instance="r0"}
        values: 0+0x10
      - series: trimfan_root_store_shards{instance="r0",state="regressed"}
        values: 0+0x10
      - series: trimfan_store_writable{instance="store-1",shard="0"}
        values: 1+0x10
      - series: trimfan_store_healthy_voters{instance="store-1",shard="0"}
        values: 3+0x10
      - series: trimfan_store_voters{instance="store-1",shard="0"}
        values: 3+0x10
      - series: trimfan_store_vote_guard_waiting{instance="store-1",shard="0"}
        values: 0+0x10
      - series: trimfan_store_zone_risk{instance="store-1",shard="0"}
        values: 0+0x10
      - series: trimfan_registry_serving{instance="registry-1"}
        values: 1+0x10
      - series: trimfan_leaf_protocol_errors_total{instance="p0-0"}
        values: 0+0x10
      - series: trimfan_leaf_rejections_total{instance="p0-0",reason="SIGNATURE_MISMATCH"}
        values: 0+0x8 1 1
      - series: trimfan_leaf_scored_requests_total{instance="p0-0",model="click",version="1"}
        values: 0+10x10
      - series: trimfan_leaf_required_bytes_total{instance="p0-0"}
        values: 0+100000x10
      - series: trimfan_leaf_received_bytes_total{instance="p0-0"}
        values: 0+109000x10
      - series: trimfan_root_index_age_seconds{instance="r0"}
        values: 9+0x10
      - series: trimfan_publisher_active{instance="publisher-1"}
        values: 1+0x10
      - series: trimfan_publisher_proof_age_seconds{instance="publisher-1"}
        values: 1+0x10
      - series: trimfan_publisher_proof_age_seconds{instance="publisher-2"}
        values: 9+0x10
    promql_expr_test:
      - expr: count(group by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 10m
        exp_samples: []

  # Above every threshold, each alert fires.
  - interval: 1m
    input_series:
      - series: trimfan_root_responses_total{instance="r0"}
        values: 0+1000x10
      - series: trimfan_root_refused_requests_total{instance="r0"}
        values: 0+2x10
      - series: trimfan_api_late_responses_total{instance="r0"}
        values: 0+2x10
      - series: trimfan_api_partial_responses_total{instance="r0"}
        values: 0+2x10
      - series: trimfan_root_candidates_total{model="click",version="1"}
        values: 0+1000x10
      - series: trimfan_root_unscored_candidates_total{model="click",version="1",reason="FETCH_FAILED"}
        values: 0+11x10
      - series: trimfan_root_unconverged_leaves{instance="r0"}
        values: 1+0x10
      - series: trimfan_root_registry_connected{instance="r0"}
        values: 1+0x10
      - series: trimfan_root_unavailable_partitions{instance="r0"}
        values: 1+0x10
      - series: trimfan_root_store_shards{instance="r0",state="regressed"}
        values: 1+0x10
      - series: trimfan_root_feed_proven_ratio{instance="r0"}
        values: 0.94+0x10
      - series: trimfan_store_writable{instance="store-1",shard="0"}
        values: 0+0x10
      - series: trimfan_store_healthy_voters{instance="store-1",shard="0"}
        values: 2+0x10
      - series: trimfan_store_voters{instance="store-1",shard="0"}
        values: 3+0x10
      - series: trimfan_store_vote_guard_waiting{instance="store-1",shard="0"}
        values: 1+0x10
      - series: trimfan_store_zone_risk{instance="store-1",shard="0"}
        values: 1+0x10
      - series: trimfan_registry_serving{instance="registry-1"}
        values: 0+0x10
      - series: trimfan_leaf_protocol_errors_total{instance="p0-0"}
        values: 0+1x10
      - series: trimfan_leaf_rejections_total{instance="p0-0",reason="SIGNATURE_MISMATCH"}
        values: 0+1x10
      - series: trimfan_leaf_scored_requests_total{instance="p0-0",model="click",version="1"}
        values: 0+10x10
      - series: trimfan_leaf_required_bytes_total{instance="p0-0"}
        values: 0+100000x10
      - series: trimfan_leaf_received_bytes_total{instance="p0-0"}
        values: 0+111000x10
      - series: trimfan_root_index_age_seconds{instance="r0"}
        values: 11+0x10
      - series: trimfan_publisher_active{instance="publisher-1"}
        values: 1+0x10
      - series: trimfan_publisher_proof_age_seconds{instance="publisher-1"}
        values: 1+0x10
      - series: trimfan_publisher_proof_age_seconds{instance="publisher-2"}
        values: 11+0x10
    promql_expr_test:
      - expr: count(group by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 10m
        exp_samples:
          - {labels: '{}', value: 18}

  # When the last root stops, its series end.
  - interval: 1m
    input_series:
      - series: trimfan_root_responses_total{instance="r0"}
        values: 0 1000 stale
      - series: up{job="trimfan",instance="r0"}
        values: 1 1 0+0x8
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TrimfanNoRoot"}', value: 1}
          - {labels: '{alertname="TrimfanNodeDown"}', value: 1}

  # The reasons for unscored candidates add up, and a shard whose nodes have all stopped has no series.
  - interval: 1m
    input_series:
      - series: trimfan_root_responses_total{instance="r0"}
        values: 0+1000x10
      - series: trimfan_root_candidates_total{model="click",version="1"}
        values: 0+1000x10
      - series: trimfan_root_unscored_candidates_total{model="click",version="1",reason="ENTITY_NOT_FOUND"}
        values: 0+9x10
      - series: trimfan_root_unscored_candidates_total{model="click",version="1",reason="GROUP_NOT_WRITTEN"}
        values: 0+9x10
      - series: trimfan_store_writable{instance="store-1",shard="0"}
        values: 1+0x3 stale
      - series: trimfan_store_writable{instance="store-2",shard="1"}
        values: 1+0x10
    promql_expr_test:
      - expr: group by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TrimfanUnscoredCandidates"}', value: 1}
          - {labels: '{alertname="TrimfanStoreUnwritable",shard="0"}', value: 1}

  # These alerts name only the leaf, partition, model or zone that is beyond the threshold.
  - interval: 1m
    input_series:
      - series: trimfan_root_responses_total{instance="r0"}
        values: 0+1000x10
      - series: trimfan_root_slow_leaves{instance="r0"}
        values: 0+0x10
      - series: trimfan_root_slow_leaves{instance="r1"}
        values: 0+0x10
      - series: trimfan_root_slow_leaves{instance="r2"}
        values: 0+0x10
      - series: trimfan_leaf_info{instance="l1",leaf="l1",partition="p0"}
        values: 1+0x10
      - series: trimfan_leaf_utilization{instance="l1"}
        values: 0.9+0x10
      - series: trimfan_leaf_delay_seconds_sum{instance="l1"}
        values: 0+31x10
      - series: trimfan_leaf_delay_seconds_count{instance="l1"}
        values: 0+1000x10
      - series: trimfan_leaf_info{instance="l2",leaf="l2",partition="p0"}
        values: 1+0x10
      - series: trimfan_leaf_utilization{instance="l2"}
        values: 0.72+0x10
      - series: trimfan_leaf_delay_seconds_sum{instance="l2"}
        values: 0+29x10
      - series: trimfan_leaf_delay_seconds_count{instance="l2"}
        values: 0+1000x10
      - series: trimfan_leaf_info{instance="l3",leaf="l3",partition="p1"}
        values: 1+0x10
      - series: trimfan_leaf_utilization{instance="l3"}
        values: 0.9+0x10
      - series: trimfan_leaf_delay_seconds_sum{instance="l3"}
        values: 0+5x10
      - series: trimfan_leaf_delay_seconds_count{instance="l3"}
        values: 0+1000x10
      - series: trimfan_leaf_info{instance="l4",leaf="l4",partition="p1"}
        values: 1+0x10
      - series: trimfan_leaf_utilization{instance="l4"}
        values: 0.68+0x10
      - series: trimfan_leaf_delay_seconds_sum{instance="l4"}
        values: 0+5x10
      - series: trimfan_leaf_delay_seconds_count{instance="l4"}
        values: 0+1000x10
      - series: trimfan_leaf_info{instance="l5",leaf="l5",partition="p2"}
        values: 1+0x10
      - series: trimfan_leaf_utilization{instance="l5"}
        values: 0.1+0x10
      - series: trimfan_leaf_delay_seconds_sum{instance="l5"}
        values: 0+5x10
      - series: trimfan_leaf_delay_seconds_count{instance="l5"}
        values: 0+1000x10
      - series: trimfan_leaf_queue_seconds_total{instance="l1"}
        values: 0+11x10
      - series: trimfan_leaf_scoring_seconds_total{instance="l1"}
        values: 0+4x10
      - series: trimfan_leaf_scored_requests_total{instance="l1"}
        values: 0+1000x10
      - series: trimfan_leaf_queue_seconds_total{instance="l3"}
        values: 0+11x10
      - series: trimfan_leaf_scoring_seconds_total{instance="l3"}
        values: 0+3x10
      - series: trimfan_leaf_scored_requests_total{instance="l3"}
        values: 0+1000x10
      - series: trimfan_leaf_queue_seconds_total{instance="l5"}
        values: 0+9x10
      - series: trimfan_leaf_scoring_seconds_total{instance="l5"}
        values: 0+1x10
      - series: trimfan_leaf_scored_requests_total{instance="l5"}
        values: 0+1000x10
      - series: trimfan_leaf_load_failed{instance="l1"}
        values: 1+0x10
      - series: trimfan_leaf_load_failed{instance="l2"}
        values: 0+0x10
      - series: trimfan_leaf_lagging{instance="l2"}
        values: 1+0x10
      - series: trimfan_leaf_stream_paused{instance="l2"}
        values: 0+0x10
      - series: trimfan_leaf_lagging{instance="l3"}
        values: 1+0x10
      - series: trimfan_leaf_stream_paused{instance="l3"}
        values: 1+0x10
      - series: trimfan_root_degraded_partition{instance="r0",partition="p1",state="slow"}
        values: 1+0x10
      - series: trimfan_root_degraded_partition{instance="r0",partition="p2",state="slow"}
        values: 1+0x10
      - series: trimfan_root_degraded_partition{instance="r1",partition="p2",state="slow"}
        values: 1+0x10
      - series: trimfan_root_last_rollback_timestamp_seconds{instance="r0",model="click"}
        values: 1+0x10
      - series: trimfan_root_last_rollback_timestamp_seconds{instance="r0",model="like"}
        values: 0+0x10
      - series: trimfan_root_unreachable_store_shards{instance="r0"}
        values: 1+0x10
      - series: trimfan_registry_zone_members{instance="registry-1",zone="a"}
        values: 1+0x10
      - series: trimfan_registry_zone_members{instance="registry-2",zone="a"}
        values: 1+0x10
      - series: trimfan_registry_zone_members{instance="registry-3",zone="b"}
        values: 1+0x10
    promql_expr_test:
      - expr: group by (alertname, instance, partition, model, zone) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TrimfanPartitionDegraded",partition="p2"}', value: 1}
          - {labels: '{alertname="TrimfanPartitionNearCapacity",partition="p0"}', value: 1}
          - {labels: '{alertname="TrimfanPartitionSaturated",partition="p1"}', value: 1}
          - {labels: '{alertname="TrimfanSlowLeaf",instance="l1",partition="p0"}', value: 1}
          - {labels: '{alertname="TrimfanLeafLoadFailed",instance="l1"}', value: 1}
          - {labels: '{alertname="TrimfanLeafLagging",instance="l2"}', value: 1}
          - {labels: '{alertname="TrimfanRolledBack",model="click"}', value: 1}
          - {labels: '{alertname="TrimfanStoreUnreachable"}', value: 1}
          - {labels: '{alertname="TrimfanRegistryZoneRisk",zone="a"}', value: 1}
