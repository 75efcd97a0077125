# Prometheus alert rules for nodes scraped as job "baton". docs/operations.md has the runbooks.
groups:
  - name: baton
    rules:
      - alert: BatonNodeDown
        expr: up{job="baton"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer scrapes.
      - alert: BatonNodeNotReady
        expr: baton_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node cannot serve streams. Its /readyz gives the reason.
      - alert: BatonDataLoss
        # increase misses what a process counts before its first scrape.
        expr: increase(baton_data_loss_refusals_total[15m]) > 0 or (baton_data_loss_refusals_total > 0 and time() - process_start_time_seconds < 900)
        labels: {severity: critical}
        annotations:
          summary: A takeover found fewer bytes than were acked. Disks were lost in more than one site.
      - alert: BatonUnprovenAck
        expr: increase(baton_unproven_ack_refusals_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A publisher claims an ack beyond the log. Unless disks were lost in more than one site, that client is faulty.
      - alert: BatonNoQuorumRefusals
        expr: rate(baton_no_quorum_refusals_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The node refuses publishers for lack of quorum. baton status names the awaited nodes.
      - alert: BatonSlowTakeovers
        expr: rate(baton_takeover_seconds_bucket{le=~"1(\\.0)?"}[5m]) / ignoring(le) rate(baton_takeover_seconds_count[5m]) < 0.99
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of takeovers take more than 1 s, which puts the 2 s resume at risk.
      - alert: BatonSlowAcks
        expr: rate(baton_ack_latency_seconds_bucket{le=~"1(\\.0)?"}[5m]) / ignoring(le) rate(baton_ack_latency_seconds_count[5m]) < 0.99
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of chunks take more than 1 s to commit.
      - alert: BatonNodeLate
        expr: quantile_over_time(0.5, baton_lateness_seconds[5m]) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node's commits are late most of the time. It or its replicas lack CPU time, bandwidth or disk throughput.
      - alert: BatonUncommittedBacklog
        expr: baton_uncommitted_bytes > 1e6 + 2 * rate(baton_committed_bytes_total[2m])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: More than 2 s of media is uncommitted.
      - alert: BatonReadsFailing
        expr: rate(baton_read_failed_fetches_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Committed bytes are unavailable from every replica.
      - alert: BatonWritingTwoCopies
        expr: increase(baton_two_copy_segments_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Only two sites are usable, so one more failure stops this node's streams.
      - alert: BatonDiskFailed
        expr: baton_disk_failed == 1
        labels: {severity: critical}
        annotations:
          summary: The disk failed or is stalled, or its registers are corrupt. The node's log says which, and docs/storage.md has the action.
      - alert: BatonDiskCorruption
        expr: increase(baton_disk_corruptions_total[1h]) > 0 or (baton_disk_corruptions_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: Stored data failed its checksum. Replace the disk if this recurs.
      - alert: BatonDiskFilling
        # A node is full below 1 GiB. Its free space then stays near that value.
        expr: predict_linear(baton_disk_available_bytes[30m], 4 * 3600) < 1.25 * 2^30
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The disk is full, or will be within 4 hours. Shorten retention, archive, or add nodes.
      - alert: BatonCertificateExpiring
        expr: baton_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires within 14 days.
      - alert: BatonReloadFailed
        expr: baton_credentials_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: The key or certificate files are invalid, so the node would not start again. See its log.
      - alert: BatonConfigurationInvalid
        expr: baton_configuration_invalid == 1
        labels: {severity: warning}
        annotations:
          summary: The node would not start again with its current files. Run `baton config check` on it.
      - alert: BatonDeletionRestricted
        expr: baton_deletion_restricted == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Retention or archiving is held back, because other nodes have different settings. baton status names them.
      - alert: BatonUnderReplicated
        # Both are NaN while the count is unknown. Reconnects keep some segments lagging in a healthy cluster.
        expr: baton_under_replicated_segments != 0 unless baton_under_replicated_segments == baton_lagging_segments
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: For 30 minutes, segments have lacked a copy or could not be counted. Restore the nodes that are down, or add a site.
      - alert: BatonArchiveBacklog
        expr: baton_archive_backlog_segments unless baton_archive_backlog_segments <= 100 # That includes NaN.
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Segments are not being archived, and stay on local disks. See the logs for the error of the store.
      - alert: BatonArchiveFailing
        expr: increase(baton_archive_failures_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Uploads or deletions of archive objects keep failing. See the node's log.
      - alert: BatonArchiveObjectMissing
        expr: baton_archive_missing_objects > 0
        labels: {severity: critical}
        annotations:
          summary: The archive has lost the only copy of a segment, which the node's log names. Restore the object, and check the bucket's lifecycle rules.
      - alert: BatonArchivePrefixConflict
        expr: baton_archive_prefix_conflict == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The archive prefix belongs to another cluster, so nothing is uploaded or deleted. Give this cluster its own prefix.
      - alert: BatonWebhookFailing
        expr: baton_event_retrying_streams > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The webhook receiver does not confirm events, which are discarded after 72 hours. See the node's log.
