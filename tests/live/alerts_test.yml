rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover and a restart alert nobody
    interval: 15s
    input_series:
      - {series: 'up{job="harborline", instance="a"}', values: 1 0 0 1x40}
      - {series: 'harborline_regions{instance="a"}', values: 2x43}
      - {series: 'harborline_regions_led{instance="a"}', values: 2 1 2x41}
      - {series: 'harborline_regions_degraded{instance="a"}', values: 0 1 0x41}
      - {series: 'harborline_replicas_recovering{instance="a"}', values: 0 0 0 3 0x39}
      - {series: 'harborline_takeovers_total{instance="a"}', values: 2 2 4x41}
      - {series: 'harborline_reports_total{instance="a"}', values: 0+5000x43}
      - {series: 'harborline_stale_answers_total{instance="a"}', values: 0 0 30x41}
      - {series: 'harborline_null_trust_reports_total{instance="a"}', values: 0 0 5000x41}
      - {series: 'harborline_regions_rolled_back{instance="a"}', values: 0x43}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: []}

  - name: each lasting fault raises its alert
    interval: 15s
    input_series:
      - {series: 'up{job="harborline", instance="b"}', values: 0x60}
      - {series: 'harborline_regions{instance="a"}', values: 2x60}
      - {series: 'harborline_regions_led{instance="a"}', values: 1x60}
      - {series: 'harborline_regions_degraded{instance="a"}', values: 1x60}
      - {series: 'harborline_replicas_recovering{instance="a"}', values: 1x60}
      - {series: 'harborline_takeovers_total{instance="a"}', values: 0+1x60}
      - {series: 'harborline_reports_total{instance="a"}', values: 0+5000x60}
      - {series: 'harborline_stale_answers_total{instance="a"}', values: 0+100x60}
      - {series: 'harborline_refusals_total{instance="a", cause="overloaded"}', values: 0+100x60}
      - {series: 'harborline_refusals_total{instance="a", cause="revoked"}', values: 0+150x60}
      - {series: 'harborline_receive_drops_total{instance="a"}', values: 0x60}
      - {series: 'harborline_links_refused_total{instance="a"}', values: 0x60}
      - {series: 'harborline_flags_total{instance="a"}', values: 0+1x60}
      - {series: 'harborline_dossiers_held{instance="a"}', values: 300x60}
      - {series: 'harborline_disk_failed{instance="a"}', values: 1x60}
      - {series: 'harborline_sync_seconds_bucket{instance="a", le="0.06"}', values: 0+50x60}
      - {series: 'harborline_sync_seconds_bucket{instance="a", le="0.1"}', values: 0+100x60}
      - {series: 'harborline_sync_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x60}
      - {series: 'harborline_clock_offset_seconds{instance="a"}', values: -2x60}
      - {series: 'harborline_cluster_version{instance="a"}', values: 3x60}
      - {series: 'harborline_cluster_version{instance="c"}', values: 4x60}
      - {series: 'harborline_regions_rolled_back{instance="a"}', values: 1x60}
      - {series: 'harborline_null_trust_reports_total{instance="a"}', values: 0+500x60}
      - {series: 'harborline_disk_free_bytes{instance="a"}', values: 5000000x60}
      - {series: 'harborline_build_info{instance="a", version="0.4.0"}', values: 1x60}
      - {series: 'harborline_build_info{instance="c", version="0.4.1"}', values: 1x60}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: "{}", value: 17}]

  - name: a leader that is cut off raises a ticket, and pages only if nobody has taken over
    interval: 15s
    input_series:
      - {series: 'harborline_regions{instance="cut"}', values: 2x80}
      - {series: 'harborline_regions_led{instance="cut"}', values: 1x80}
      - {series: 'harborline_regions_degraded{instance="cut"}', values: 1x80}
      - {series: 'harborline_regions_led{instance="heir"}', values: 2x40 1x40}
      - {series: 'harborline_regions_degraded{instance="heir"}', values: 0x80}
    promql_expr_test:
      - expr: count by (severity) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]
      - expr: count by (severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{severity="page"}', value: 1}]

  - name: syncs of 50 ms raise the alert, and those of 30 ms don't
    interval: 15s
    input_series:
      - {series: 'harborline_sync_seconds_bucket{instance="slow", le="0.04"}', values: 0x60}
      - {series: 'harborline_sync_seconds_bucket{instance="slow", le="0.06"}', values: 0+100x60}
      - {series: 'harborline_sync_seconds_bucket{instance="slow", le="+Inf"}', values: 0+100x60}
      - {series: 'harborline_sync_seconds_bucket{instance="fit", le="0.025"}', values: 0x60}
      - {series: 'harborline_sync_seconds_bucket{instance="fit", le="0.04"}', values: 0+100x60}
      - {series: 'harborline_sync_seconds_bucket{instance="fit", le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HarborlineDiskSlow", alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{instance="slow"}', value: 1}]

  - name: a full backhaul raises a ticket, but not a short outage or slow disks
    interval: 15s
    input_series:
      - {series: 'harborline_regions_backed_off{instance="queued"}', values: 1x80}
      - {series: 'harborline_messages_expired_total{instance="dropping"}', values: 0+100x80}
      - {series: 'harborline_regions_backed_off{instance="healed"}', values: 0 1 1 1 0x77}
      - {series: 'harborline_messages_expired_total{instance="healed"}', values: 0 0 0 900x78}
      - {series: 'harborline_sync_seconds_bucket{instance="queued", le="0.04"}', values: 0+100x40 4000x40}
      - {series: 'harborline_sync_seconds_bucket{instance="queued", le="0.1"}', values: 0+100x80}
      - {series: 'harborline_sync_seconds_bucket{instance="queued", le="+Inf"}', values: 0+100x80}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="HarborlineBackhaulShort", alertstate="firing"}[9m]))
        eval_time: 9m
        exp_samples: [{labels: '{instance="queued"}', value: 1}, {labels: '{instance="dropping"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="HarborlineBackhaulShort", alertstate="firing"})
        eval_time: 19m
        exp_samples: [{labels: '{instance="dropping"}', value: 1}]

  - name: a hung lane raises a ticket though its node restarts at once, and so does a node that stays unhealthy
    interval: 15s
    input_series:
      - {series: 'harborline_regions_led{instance="hung"}', values: 1x40}
      - {series: 'harborline_lanes_stuck{instance="hung"}', values: 0x4 1 0x35}
      - {series: 'harborline_healthy{instance="hung"}', values: 1x4 0 1x35}
      - {series: 'harborline_healthy{instance="ailing"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HarborlineLaneHung", instance="hung"}', value: 1}
          - {labels: '{alertname="HarborlineNodeUnhealthy", instance="ailing"}', value: 1}

  - name: a gateway pages when it is down or its vehicles are unanswered, and not for unbound senders
    interval: 15s
    input_series:
      - {series: 'harborline_regions_led{instance="node"}', values: 1x40}
      - {series: 'up{job="harborline-gateway", instance="dead"}', values: 0x40}
      - {series: 'harborline_gateway_healthy{instance="restarted"}', values: 1x18 0 1x20}
      - {series: 'harborline_gateway_answered_reports_total{instance="cut"}', values: 0+500x40}
      - {series: 'harborline_gateway_unanswered_reports_total{instance="cut"}', values: 0+500x40}
      - {series: 'harborline_gateway_unbound_reports_total{instance="cut"}', values: 0x40}
      - {series: 'harborline_gateway_answered_reports_total{instance="flooded"}', values: 0+500x40}
      - {series: 'harborline_gateway_unanswered_reports_total{instance="flooded"}', values: 0+500x40}
      - {series: 'harborline_gateway_unbound_reports_total{instance="flooded"}', values: 0+600x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="HarborlineGatewayDown", instance="dead"}', value: 1}
          - {labels: '{alertname="HarborlineGatewayUnanswered", instance="cut"}', value: 1}
