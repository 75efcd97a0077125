# One of 20 servers gets a fiftieth of its CPU time, and later another receives copies at only 2 Mbit/s.
# The streams of the first should move within 1.5 s, and no other stream should notice.
duration_s: 26
dns_ttl_s: 300
sites:
  - {name: w1, region: west, node_count: 3}
  - {name: w2, region: west}
  - {name: c1, region: central}
  - {name: c2, region: central, node_count: 3}
  - {name: s1, region: south}
  - {name: s2, region: south, node_count: 3}
  - {name: n1, region: north, node_count: 3}
  - {name: n2, region: north}
  - {name: e1, region: east, node_count: 3}
  - {name: e2, region: east}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - &video {name: slow_cpu, count: 8, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 4], site_weights: {c1: 1}}
  - {<<: *video, name: slow_link, site_weights: {s1: 1}}
  - {<<: *video, name: bystanders, count: 90, bitrate_kbps: 600, site_weights: {w1: 3, w2: 1, c2: 3, s2: 3, n1: 3, n2: 1, e1: 3, e2: 1}}
faults:
  - {at_s: 10, type: slow_cpu, target: c1, slowdown_factor: 50, duration_s: 16}
  - {at_s: 17, type: slow_link, target: s1, bandwidth_kbps: 2000, duration_s: 9}
