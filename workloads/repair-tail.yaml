# Site b returns with an old disk while a holds the only copy of some bytes, and then all processes restart.
# `resources[].under_replicated_segment_count` must return to 0 within 20 s of that.
duration_s: 150
dns_ttl_s: 2
sites:
  - {name: a, region: ra, node_count: 3}
  - {name: b, region: rb, node_count: 2}
  - {name: c, region: rc, node_count: 2}
rtt_ms: [[ra, rb, 30], [rb, rc, 50], [ra, rc, 70]]
broadcasters:
  - {count: 600, site_weights: {a: 5, b: 3, c: 1}, bitrate_kbps: 100, drop_interval_s: 12, drop_duration_s: [0.1, 1], drop_mode: delay, reconnect_to: any, stream_duration_s: [68, 70]}
faults:
  - {at_s: 34, type: partition, target: c, peer: nodes, duration_s: 8}
  - {at_s: 40, type: kill, target: b, duration_s: 2, disk: old}
  - {at_s: 41, type: pause, target: a, duration_s: 7}
  - {at_s: 62, type: kill, target: "*", duration_s: 2}
  - {at_s: 145, type: kill, target: a}
