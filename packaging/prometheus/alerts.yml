# Example alert rules for the gateways of one cluster, scraped as the job `pumice`.
groups:
  - name: pumice
    rules:
      - alert: PumiceGatewayDown
        expr: up{job="pumice"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer. Its flows move to the other gateways."
      - alert: PumiceNoGatewayReady
        expr: absent(pumice_gateway_state{job="pumice", state="ready"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway answers as ready. Established flows end when their user_timeout passes."
      - alert: PumiceNoRedundancy
        expr: max by (job) (pumice_members{state="ready"}) < 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than two gateways are ready, so one more failure stops all traffic."
      - alert: PumiceGatewayNotReady
        expr: pumice_gateway_state{state="starting"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} has not caught up, or has lost most of its endpoints."
      - alert: PumiceServiceWithoutBackends
        expr: max by (job, service) (pumice_service_backends{state="active"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway has an active backend of the service {{ $labels.service }}."
      - alert: PumiceBackupsLost
        expr: increase(pumice_resets_total{reason="backup_lost"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} has reset flows whose backups do not verify. Check its key file."
      - alert: PumiceKeyMissing
        expr: pumice_key_backups{key_id="unknown"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} lacks a key that seals live flows."
      - alert: PumiceSettingsDiffer
        expr: max by (job, key, sides) (pumice_differing_setting) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateways differ in {{ $labels.key }}: {{ $labels.sides }}."
      - alert: PumiceProblem
        expr: max by (job, kind, subject) (pumice_problem{kind!~"settings_differ|no_backend|silent_gateway|egress_ports_exhausted"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }} has the problem {{ $labels.kind }}. See docs/runbook.md."
      - alert: PumiceConnectionsRefused
        expr: rate(pumice_refusals_total{reason=~"ports_exhausted|overloaded"}[5m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} refuses connections: {{ $labels.reason }}."
      - alert: PumiceSlowRecovery
        expr: histogram_quantile(0.99, rate(pumice_recovery_latency_seconds_bucket[5m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the recoveries at {{ $labels.instance }} take over 500 ms."
      - alert: PumiceSocketOverflows
        expr: rate(pumice_data_socket_receive_overflows_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The kernel drops datagrams at {{ $labels.instance }}. Add workers, or raise net.core.rmem_max if it is below 64 MiB."
      - alert: PumiceCacheFull
        expr: pumice_cache_flows / pumice_cache_capacity_flows > 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cache of {{ $labels.instance }} is full, so active flows may need repeated recoveries."
      - alert: PumicePoolNearlyFull
        expr: avg by (job, destination) (pumice_destination_pool_use_estimate_ratio) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Flows to {{ $labels.destination }} use most of the public pool. Add public addresses."
      - alert: PumiceEgressBlockNearlyFull
        expr: max by (job, rule) (pumice_egress_block_use_ratio) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A host uses most of its ports of the egress rule {{ $labels.rule }} toward one server."
      - alert: PumiceEgressRefusals
        expr: max by (job, rule) (pumice_egress_recent_refusals) > 0
        labels: {severity: critical}
        annotations:
          summary: "Connections of the egress rule {{ $labels.rule }} find no free port."
      - alert: PumiceSheddingConnections
        expr: pumice_workers_overloaded + pumice_workers_congested > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} delays or refuses new connections, because its workers or its links are saturated."
      - alert: PumiceFlowLogBlocked
        expr: pumice_flow_log_blocked_workers > 0
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot write its flow log, and opens no flows."
      - alert: PumiceFlowLogEvicted
        expr: increase(pumice_flow_log_evicted_files_total[2h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} deletes flow records before their max_age. Raise flow_log.max_size."
      - alert: PumiceReloadFailed
        expr: pumice_config_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} has refused its configuration file, and runs on the earlier one."
