# Random kills, pauses, partitions and disk losses in two sites at a time. Change seed for a new schedule.
seed: 1
duration_s: 45
sites:
  - {name: ams, region: west, node_count: 2}
  - {name: mil, region: central, node_count: 2}
  - {name: sto, region: north, node_count: 2}
  - {name: mad, region: south, node_count: 2}
  - {name: ist, region: east, node_count: 2}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - &churn {name: 6mbps, count: 4, drop_mode: reset, reconnect_to: any, drop_interval_s: 6, drop_duration_s: [0, 1],
      site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {<<: *churn, name: reset, count: 60, bitrate_kbps: 100, reconnect_to: other_site}
  - {<<: *churn, name: blackhole, count: 30, bitrate_kbps: 100, drop_mode: blackhole, access_rtt_ms: 30}
  - {<<: *churn, name: delay, count: 30, bitrate_kbps: 100, drop_mode: delay, access_rtt_ms: 60}
  - {<<: *churn, name: no_drops, count: 30, bitrate_kbps: 100, drop_interval_s: 0}
readers:
  - {count: 40}
  - {count: 60, zipf_exponent: 0, start_position: beginning, start_s: [0, 30]}
random_faults: {concurrency: 2, duration_s: [0.2, 7], gap_s: [0.5, 3], data_loss_site: ams}
site_loss_audit: true
