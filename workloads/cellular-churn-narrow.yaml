# cellular-churn.yaml with uplinks of 1.5 times the bitrate, and outages of up to 6 s.
duration_s: 40
sites:
  - {name: ams, region: west, node_count: 2}
  - {name: mil, region: central, node_count: 2}
  - {name: sto, region: north, node_count: 2}
  - {name: mad, region: south, node_count: 2}
  - {name: ist, region: east, node_count: 2}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - &cellular {name: reset, count: 30, drop_mode: reset, reconnect_to: other_site,
      site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}, access_rtt_ms: 50, bandwidth_kbps: 9000,
      keyframe_ratio: 4, drop_interval_s: 15, drop_duration_s: [0.2, 6]}
  - {<<: *cellular, name: blackhole, count: 20, drop_mode: blackhole, reconnect_to: nearest}
  - {<<: *cellular, name: delay, count: 10, drop_mode: delay, reconnect_to: any}
  - {<<: *cellular, name: same_node, count: 10, drop_mode: delay, reconnect_to: same_node}
readers: [{count: 50}]
