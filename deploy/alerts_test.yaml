# Run with: promtool test rules alerts_test.yaml
# Each alert must fire for the instance "faulty" alone.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="baton", instance="faulty"}', values: 0x30}
      - {series: 'up{job="baton", instance="healthy"}', values: 1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonNodeDown", alertstate="firing"})
        eval_time: 20m
        exp_samples: &faulty [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'baton_ready{job="baton", instance="faulty"}', values: 0x30}
      - {series: 'baton_ready{job="baton", instance="healthy"}', values: 1x19 0 1x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonNodeNotReady", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_data_loss_refusals_total{job="baton", instance="faulty"}', values: 0x10 1x20}
      - {series: 'baton_data_loss_refusals_total{job="baton", instance="healthy"}', values: 1x30}
      - {series: 'process_start_time_seconds{job="baton", instance="healthy"}', values: -7200x30}
      - {series: 'baton_data_loss_refusals_total{job="baton", instance="faulty-at-start"}', values: _x10 1x20}
      - {series: 'process_start_time_seconds{job="baton", instance="faulty-at-start"}', values: _x10 590x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonDataLoss", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}, {labels: '{instance="faulty-at-start"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'baton_unproven_ack_refusals_total{job="baton", instance="faulty"}', values: 0x10 1x20}
      - {series: 'baton_unproven_ack_refusals_total{job="baton", instance="healthy"}', values: 1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonUnprovenAck", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_no_quorum_refusals_total{job="baton", instance="faulty"}', values: 0+1x30}
      - {series: 'baton_no_quorum_refusals_total{job="baton", instance="healthy"}', values: 5x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonNoQuorumRefusals", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_takeover_seconds_bucket{le="1", job="baton", instance="faulty"}', values: 0+90x30}
      - {series: 'baton_takeover_seconds_bucket{le="1", job="baton", instance="healthy"}', values: 0+100x30}
      - {series: 'baton_takeover_seconds_count{job="baton", instance="faulty"}', values: 0+100x30}
      - {series: 'baton_takeover_seconds_count{job="baton", instance="healthy"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonSlowTakeovers", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_ack_latency_seconds_bucket{le="1.0", job="baton", instance="faulty"}', values: 0+90x30}
      - {series: 'baton_ack_latency_seconds_bucket{le="1.0", job="baton", instance="healthy"}', values: 0+100x30}
      - {series: 'baton_ack_latency_seconds_count{job="baton", instance="faulty"}', values: 0+100x30}
      - {series: 'baton_ack_latency_seconds_count{job="baton", instance="healthy"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonSlowAcks", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_lateness_seconds{job="baton", instance="faulty"}', values: 0.3x16 0 0.3x12}
      - {series: 'baton_lateness_seconds{job="baton", instance="healthy"}', values: 0x14 5 0x2 5 0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonNodeLate", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_uncommitted_bytes{job="baton", instance="faulty"}', values: 5000000x30}
      - {series: 'baton_uncommitted_bytes{job="baton", instance="healthy"}', values: 2000000x30}
      - {series: 'baton_committed_bytes_total{job="baton", instance="faulty"}', values: 0+60000000x30}
      - {series: 'baton_committed_bytes_total{job="baton", instance="healthy"}', values: 0+60000000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonUncommittedBacklog", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_read_failed_fetches_total{job="baton", instance="faulty"}', values: 0+1x30}
      - {series: 'baton_read_failed_fetches_total{job="baton", instance="healthy"}', values: 5x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonReadsFailing", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_two_copy_segments_total{job="baton", instance="faulty"}', values: 0+1x30}
      - {series: 'baton_two_copy_segments_total{job="baton", instance="healthy"}', values: 5x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonWritingTwoCopies", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_disk_failed{job="baton", instance="faulty"}', values: 1x30}
      - {series: 'baton_disk_failed{job="baton", instance="healthy"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonDiskFailed", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_disk_corruptions_total{job="baton", instance="faulty"}', values: 0x10 1x20}
      - {series: 'baton_disk_corruptions_total{job="baton", instance="healthy"}', values: 0x30}
      - {series: 'baton_disk_corruptions_total{job="baton", instance="faulty-at-start"}', values: _x10 1x20}
      - {series: 'process_start_time_seconds{job="baton", instance="faulty-at-start"}', values: _x10 590x20}
      - {series: 'baton_disk_corruptions_total{job="baton", instance="repaired"}', values: 1x30}
      - {series: 'process_start_time_seconds{job="baton", instance="repaired"}', values: -7200x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonDiskCorruption", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}, {labels: '{instance="faulty-at-start"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'baton_disk_available_bytes{job="baton", instance="faulty"}', values: 100000000000-1000000000x30}
      - {series: 'baton_disk_available_bytes{job="baton", instance="healthy"}', values: 900000000000-1000000000x30}
      - {series: 'baton_disk_available_bytes{job="baton", instance="full"}', values: 1070383104x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonDiskFilling", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}, {labels: '{instance="full"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'baton_certificate_expiry_timestamp_seconds{job="baton", instance="faulty"}', values: 864000x30}
      - {series: 'baton_certificate_expiry_timestamp_seconds{job="baton", instance="healthy"}', values: 8640000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonCertificateExpiring", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_credentials_reload_failed{job="baton", instance="faulty"}', values: 1x30}
      - {series: 'baton_credentials_reload_failed{job="baton", instance="healthy"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonReloadFailed", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_configuration_invalid{job="baton", instance="faulty"}', values: 1x30}
      - {series: 'baton_configuration_invalid{job="baton", instance="healthy"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonConfigurationInvalid", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_deletion_restricted{job="baton", instance="faulty"}', values: 1x60}
      - {series: 'baton_deletion_restricted{job="baton", instance="healthy"}', values: 0x20 1x25 0x15}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonDeletionRestricted", alertstate="firing"})
        eval_time: 40m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_under_replicated_segments{job="baton", instance="faulty"}', values: 1x20 NaN NaN 1x40}
      - {series: 'baton_lagging_segments{job="baton", instance="faulty"}', values: 0x20 NaN NaN 0x40}
      - {series: 'baton_under_replicated_segments{job="baton", instance="healthy"}', values: 500x10 0x50}
      - {series: 'baton_under_replicated_segments{job="baton", instance="reconnecting"}', values: 7x60}
      - {series: 'baton_lagging_segments{job="baton", instance="reconnecting"}', values: 7x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonUnderReplicated", alertstate="firing"})
        eval_time: 40m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_archive_backlog_segments{job="baton", instance="faulty"}', values: 101x10 NaN 101x50}
      - {series: 'baton_archive_backlog_segments{job="baton", instance="healthy"}', values: 500x10 100x50}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonArchiveBacklog", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_archive_failures_total{job="baton", instance="faulty"}', values: 0+1x30}
      - {series: 'baton_archive_failures_total{job="baton", instance="healthy"}', values: 0x14 1x15}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonArchiveFailing", alertstate="firing"})
        eval_time: 20m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_archive_missing_objects{job="baton", instance="faulty"}', values: 0x8 1x20}
      - {series: 'baton_archive_missing_objects{job="baton", instance="healthy"}', values: 1x3 0x25}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonArchiveObjectMissing", alertstate="firing"})
        eval_time: 10m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_archive_prefix_conflict{job="baton", instance="faulty"}', values: 1x30}
      - {series: 'baton_archive_prefix_conflict{job="baton", instance="healthy"}', values: 0x7 1x1 0x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonArchivePrefixConflict", alertstate="firing"})
        eval_time: 10m
        exp_samples: *faulty
  - interval: 1m
    input_series:
      - {series: 'baton_event_retrying_streams{job="baton", instance="faulty"}', values: 1x30}
      - {series: 'baton_event_retrying_streams{job="baton", instance="healthy"}', values: 0x7 50x3 0x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BatonWebhookFailing", alertstate="firing"})
        eval_time: 10m
        exp_samples: *faulty
