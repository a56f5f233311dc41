# Example alerts, for nodes scraped as the job "harborline". The runbook says what to do about each.
groups:
  - name: harborline-service
    rules:
      - alert: HarborlineRegionDegraded
        expr: >
          harborline_regions_degraded > 0 unless on ()
          sum(harborline_regions_led) - sum(harborline_regions_degraded) >= max(harborline_regions)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} leads regions without a majority, so their scenes carry no trust"

      - alert: HarborlineNodeCutOff
        expr: >
          harborline_regions_degraded > 0 and on ()
          sum(harborline_regions_led) - sum(harborline_regions_degraded) >= max(harborline_regions)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't reach its peers, and others serve its regions"

      - alert: HarborlineRegionUnserved
        expr: sum(harborline_regions_led) < max(harborline_regions) or absent(harborline_regions_led)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Some regions have no leader, or no node answers"

      - alert: HarborlineScenesLate
        expr: rate(harborline_stale_answers_total[2m]) > 0.01 * rate(harborline_reports_total[2m])
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} answers over 1% of its reports late"

      - alert: HarborlineOverloaded
        expr: >-
          sum without (cause) (rate(harborline_refusals_total{cause="overloaded"}[2m]))
          + rate(harborline_receive_drops_total[2m]) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is shedding reports"

      - alert: HarborlineRecordsLost
        expr: harborline_regions_rolled_back > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} leads a region that has lost records or noticed a loss, so flags may be missing"

      - alert: HarborlineNullTrust
        expr: sum(rate(harborline_null_trust_reports_total[5m])) > 0.05 * sum(rate(harborline_reports_total[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 5% of reports have no weight in scenes"

      - alert: HarborlineManyFlags
        expr: sum(increase(harborline_flags_total[10m])) > 0.02 * sum(harborline_dossiers_held) + 5
        labels: {severity: page}
        annotations:
          summary: "Over 2% of vehicles were flagged in ten minutes: an attack, or a sensor model that does not fit"

      - alert: HarborlineMakeOverBudget
        expr: >
          sum by (make) (increase(harborline_flagged_vehicles_total[1h]))
          > 0.045 * sum by (make) (increase(harborline_judged_seconds_total[1h])) / 600 + 4
        labels: {severity: page}
        annotations:
          summary: "Vehicles of the make {{ $labels.make }} are flagged at over three times its budget"

  - name: harborline-nodes
    rules:
      - alert: HarborlineNodeDown
        expr: up{job="harborline"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: HarborlineNodeUnhealthy
        expr: harborline_healthy == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is unhealthy, and its /health says why"

      - alert: HarborlineLaneHung
        expr: max_over_time(harborline_lanes_stuck[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A lane of {{ $labels.instance }} has hung. If that lasted 20 s, the node has restarted"

      - alert: HarborlineDiskFailed
        expr: harborline_disk_failed == 1 or harborline_store_set_aside == 1
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, failing or damaged"

      - alert: HarborlineDiskNearlyFull
        expr: harborline_disk_free_bytes < 1e9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 1 GB free"

      - alert: HarborlineDiskSlow
        expr: histogram_quantile(0.99, rate(harborline_sync_seconds_bucket[5m])) > 0.04
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes over 40 ms to sync"

      - alert: HarborlineBackhaulShort
        expr: >-
          rate(harborline_messages_expired_total[2m]) > 1
          or (avg_over_time(harborline_regions_backed_off[2m]) > 0.25 unless on ()
          histogram_quantile(0.5, sum by (le) (rate(harborline_sync_seconds_bucket[2m]))) > 0.04)
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has too little bandwidth to its peers"

      - alert: HarborlineReplicaStuck
        expr: harborline_replicas_recovering > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't finish recovering"

      - alert: HarborlineLeadersFlapping
        expr: increase(harborline_takeovers_total[10m]) > 10 * (harborline_regions_led + 1)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps taking regions over"

      - alert: HarborlineClockWrong
        expr: abs(harborline_clock_offset_seconds) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The time of day on {{ $labels.instance }} differs from the vehicles'"

      - alert: HarborlineClusterFileBehind
        expr: harborline_cluster_version < scalar(max(harborline_cluster_version))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks the newest cluster file, and may admit a revoked key"

      - alert: HarborlineMixedVersions
        expr: count(count by (version) (harborline_build_info)) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The nodes run more than one version of the software"

      - alert: HarborlineStrangers
        expr: >-
          sum without (cause) (rate(harborline_refusals_total{cause=~"unauthenticated|revoked"}[5m]))
          + rate(harborline_links_refused_total[5m]) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Unknown or revoked keys keep calling {{ $labels.instance }}"

      - alert: HarborlineGatewayDown
        expr: up{job="harborline-gateway"} == 0 or harborline_gateway_healthy == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer, or its /health names a fault"

      - alert: HarborlineGatewayUnanswered
        expr: >-
          rate(harborline_gateway_unanswered_reports_total[1m])
          > 0.1 * rate(harborline_gateway_answered_reports_total[1m]) + rate(harborline_gateway_unbound_reports_total[1m])
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A tenth of the reports of {{ $labels.instance }}'s vehicles get no fresh answer from the cluster"
