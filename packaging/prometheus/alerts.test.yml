# Run with: promtool test rules alerts.test.yml
# Each rule has one input that fires it, and a similar one that does not.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - series: 'up{job="pumice", instance="a"}'
        values: '0x20'
    alert_rule_test:
      - alertname: PumiceGatewayDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: warning}
            exp_annotations:
              summary: "Gateway a does not answer. Its flows move to the other gateways."
  - interval: 1m
    input_series:
      - series: 'up{job="pumice", instance="a"}'
        values: '1x20'
    alert_rule_test:
      - {alertname: PumiceGatewayDown, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_members{job="pumice", instance="a", state="ready"}'
        values: '1x20'
    alert_rule_test:
      - alertname: PumiceNoRedundancy
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', severity: critical}
            exp_annotations:
              summary: "Fewer than two gateways are ready, so one more failure stops all traffic."
  - interval: 1m
    input_series:
      - series: 'pumice_members{job="pumice", instance="a", state="ready"}'
        values: '2x20'
    alert_rule_test:
      - {alertname: PumiceNoRedundancy, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_gateway_state{job="pumice", instance="a", state="starting"}'
        values: '1x20'
    alert_rule_test:
      - alertname: PumiceGatewayNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', state: 'starting', severity: warning}
            exp_annotations:
              summary: "Gateway a has not caught up, or has lost most of its endpoints."
  - interval: 1m
    input_series:
      - series: 'pumice_gateway_state{job="pumice", instance="a", state="starting"}'
        values: '0x19 1'
    alert_rule_test:
      - {alertname: PumiceGatewayNotReady, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_service_backends{job="pumice", instance="a", service="web", state="active"}'
        values: '0x20'
    alert_rule_test:
      - alertname: PumiceServiceWithoutBackends
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', service: 'web', severity: critical}
            exp_annotations:
              summary: "No gateway has an active backend of the service web."
  - interval: 1m
    input_series:
      - series: 'pumice_service_backends{job="pumice", instance="a", service="web", state="active"}'
        values: '0x20'
      - series: 'pumice_service_backends{job="pumice", instance="b", service="web", state="active"}'
        values: '1x20'
    alert_rule_test:
      - {alertname: PumiceServiceWithoutBackends, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_resets_total{job="pumice", instance="a", reason="backup_lost"}'
        values: '0x17 1 1 1'
    alert_rule_test:
      - alertname: PumiceBackupsLost
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', reason: 'backup_lost', severity: critical}
            exp_annotations:
              summary: "Gateway a has reset flows whose backups do not verify. Check its key file."
  - interval: 1m
    input_series:
      - series: 'pumice_resets_total{job="pumice", instance="a", reason="backup_lost"}'
        values: '3x20'
      - series: 'pumice_resets_total{job="pumice", instance="a", reason="closed"}'
        values: '0+9x20'
    alert_rule_test:
      - {alertname: PumiceBackupsLost, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_key_backups{job="pumice", instance="a", key_id="unknown"}'
        values: '7x20'
    alert_rule_test:
      - alertname: PumiceKeyMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', key_id: 'unknown', severity: critical}
            exp_annotations:
              summary: "Gateway a lacks a key that seals live flows."
  - interval: 1m
    input_series:
      - series: 'pumice_key_backups{job="pumice", instance="a", key_id="unknown"}'
        values: '0x20'
      - series: 'pumice_key_backups{job="pumice", instance="a", key_id="1"}'
        values: '7x20'
    alert_rule_test:
      - {alertname: PumiceKeyMissing, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_differing_setting{job="pumice", instance="a", key="path_mtu", sides="c against a, b"}'
        values: '1x20'
    alert_rule_test:
      - alertname: PumiceSettingsDiffer
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', key: path_mtu, sides: 'c against a, b', severity: warning}
            exp_annotations:
              summary: "The gateways differ in path_mtu: c against a, b."
  - interval: 1m
    input_series:
      - series: 'pumice_differing_setting{job="pumice", instance="a", key="path_mtu", sides="c against a, b"}'
        values: '0x17 1 1 1'
    alert_rule_test:
      - {alertname: PumiceSettingsDiffer, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_refusals_total{job="pumice", instance="a", reason="overloaded"}'
        values: '0+5x20'
    alert_rule_test:
      - alertname: PumiceConnectionsRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', reason: 'overloaded', severity: warning}
            exp_annotations:
              summary: "Gateway a refuses connections: overloaded."
  - interval: 1m
    input_series:
      - series: 'pumice_refusals_total{job="pumice", instance="a", reason="no_route"}'
        values: '0+5x20'
    alert_rule_test:
      - {alertname: PumiceConnectionsRefused, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_recovery_latency_seconds_bucket{job="pumice", instance="a", le="0.5"}'
        values: '0+90x20'
      - series: 'pumice_recovery_latency_seconds_bucket{job="pumice", instance="a", le="1.0"}'
        values: '0+100x20'
      - series: 'pumice_recovery_latency_seconds_bucket{job="pumice", instance="a", le="+Inf"}'
        values: '0+100x20'
    alert_rule_test:
      - alertname: PumiceSlowRecovery
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: warning}
            exp_annotations:
              summary: "More than 1% of the recoveries at a take over 500 ms."
  - interval: 1m
    input_series:
      - series: 'pumice_recovery_latency_seconds_bucket{job="pumice", instance="a", le="0.5"}'
        values: '0+995x20'
      - series: 'pumice_recovery_latency_seconds_bucket{job="pumice", instance="a", le="1.0"}'
        values: '0+1000x20'
      - series: 'pumice_recovery_latency_seconds_bucket{job="pumice", instance="a", le="+Inf"}'
        values: '0+1000x20'
    alert_rule_test:
      - {alertname: PumiceSlowRecovery, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_data_socket_receive_overflows_total{job="pumice", instance="a"}'
        values: '0+600x20'
    alert_rule_test:
      - alertname: PumiceSocketOverflows
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: warning}
            exp_annotations:
              summary: "The kernel drops datagrams at a. Add workers, or raise net.core.rmem_max if it is below 64 MiB."
  - interval: 1m
    input_series:
      - series: 'pumice_data_socket_receive_overflows_total{job="pumice", instance="a"}'
        values: '0+1x20'
    alert_rule_test:
      - {alertname: PumiceSocketOverflows, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_cache_flows{job="pumice", instance="a"}'
        values: '99x20'
      - series: 'pumice_cache_capacity_flows{job="pumice", instance="a"}'
        values: '100x20'
    alert_rule_test:
      - alertname: PumiceCacheFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: warning}
            exp_annotations:
              summary: "The cache of a is full, so active flows may need repeated recoveries."
  - interval: 1m
    input_series:
      - series: 'pumice_cache_flows{job="pumice", instance="a"}'
        values: '90x20'
      - series: 'pumice_cache_capacity_flows{job="pumice", instance="a"}'
        values: '100x20'
    alert_rule_test:
      - {alertname: PumiceCacheFull, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_destination_pool_use_estimate_ratio{job="pumice", instance="a", destination="198.51.100.1:443"}'
        values: '0.9x20'
    alert_rule_test:
      - alertname: PumicePoolNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', destination: '198.51.100.1:443', severity: warning}
            exp_annotations:
              summary: "Flows to 198.51.100.1:443 use most of the public pool. Add public addresses."
  - interval: 1m
    input_series:
      - series: 'pumice_destination_pool_use_estimate_ratio{job="pumice", instance="a", destination="198.51.100.1:443"}'
        values: '0.5x20'
    alert_rule_test:
      - {alertname: PumicePoolNearlyFull, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_egress_block_use_ratio{job="pumice", instance="a", rule="203.0.113.32/32"}'
        values: '0.9x20'
    alert_rule_test:
      - alertname: PumiceEgressBlockNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', rule: '203.0.113.32/32', severity: warning}
            exp_annotations:
              summary: "A host uses most of its ports of the egress rule 203.0.113.32/32 toward one server."
  - interval: 1m
    input_series:
      - series: 'pumice_egress_block_use_ratio{job="pumice", instance="a", rule="203.0.113.32/32"}'
        values: '0.5x20'
    alert_rule_test:
      - {alertname: PumiceEgressBlockNearlyFull, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_egress_recent_refusals{job="pumice", instance="a", rule="203.0.113.32/32"}'
        values: '3x20'
    alert_rule_test:
      - alertname: PumiceEgressRefusals
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', rule: '203.0.113.32/32', severity: critical}
            exp_annotations:
              summary: "Connections of the egress rule 203.0.113.32/32 find no free port."
  - interval: 1m
    input_series:
      - series: 'pumice_egress_recent_refusals{job="pumice", instance="a", rule="203.0.113.32/32"}'
        values: '0x20'
    alert_rule_test:
      - {alertname: PumiceEgressRefusals, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_flow_log_blocked_workers{job="pumice", instance="a"}'
        values: '1x20'
    alert_rule_test:
      - alertname: PumiceFlowLogBlocked
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: critical}
            exp_annotations:
              summary: "Gateway a cannot write its flow log, and opens no flows."
  - interval: 1m
    input_series:
      - series: 'pumice_flow_log_blocked_workers{job="pumice", instance="a"}'
        values: '0x20'
    alert_rule_test:
      - {alertname: PumiceFlowLogBlocked, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_workers_overloaded{job="pumice", instance="a"}'
        values: '0x20'
      - series: 'pumice_workers_congested{job="pumice", instance="a"}'
        values: '2x9 0x10'
    alert_rule_test:
      - alertname: PumiceSheddingConnections
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: critical}
            exp_annotations:
              summary: "Gateway a delays or refuses new connections, because its workers or its links are saturated."
      - {alertname: PumiceSheddingConnections, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_flow_log_evicted_files_total{job="pumice", instance="a"}'
        values: '0x9 1x10'
    alert_rule_test:
      - {alertname: PumiceFlowLogEvicted, eval_time: 5m, exp_alerts: []}
      - alertname: PumiceFlowLogEvicted
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: warning}
            exp_annotations:
              summary: "Gateway a deletes flow records before their max_age. Raise flow_log.max_size."

  - interval: 1m
    input_series:
      - series: 'pumice_config_reload_failed{job="pumice", instance="a"}'
        values: '1x9 0x10'
    alert_rule_test:
      - alertname: PumiceReloadFailed
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: 'pumice', instance: 'a', severity: warning}
            exp_annotations:
              summary: "Gateway a has refused its configuration file, and runs on the earlier one."
      - {alertname: PumiceReloadFailed, eval_time: 20m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: 'pumice_gateway_state{job="pumice", instance="a", state="ready"}'
        values: '1x5 stale'
      - series: 'pumice_gateway_state{job="pumice", instance="b", state="ready"}'
        values: '1x15 stale'
    alert_rule_test:
      - {alertname: PumiceNoGatewayReady, eval_time: 14m, exp_alerts: []}
      - alertname: PumiceNoGatewayReady
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No gateway answers as ready. Established flows end when their user_timeout passes."

  - interval: 1m
    input_series:
      - series: 'pumice_problem{job="pumice", instance="a", kind="slow_backend", subject="endpoint 2"}'
        values: '1x9 stale'
    alert_rule_test:
      - alertname: PumiceProblem
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: 'pumice', kind: slow_backend, subject: 'endpoint 2', severity: warning}
            exp_annotations:
              summary: "endpoint 2 has the problem slow_backend. See docs/runbook.md."
      - {alertname: PumiceProblem, eval_time: 20m, exp_alerts: []}
