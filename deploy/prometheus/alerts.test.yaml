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
