# At the peak, three servers of the busiest cities turn slow: in CPU, link and disk. Then a region is cut off, and
# its streams move to those cities. A few cities and streams carry most of the traffic. It writes 7 GB.
duration_s: 28
dns_ttl_s: 300
sites:
  - {name: w1, region: west, node_count: 3}
  - {name: w2, region: west}
  - {name: c1, region: central, node_count: 3}
  - {name: c2, region: central}
  - {name: s1, region: south, node_count: 3}
  - {name: s2, region: south}
  - {name: n1, region: north, node_count: 3}
  - {name: n2, region: north}
  - {name: e1, region: east, node_count: 3}
  - {name: e2, region: east}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - &video {name: moved, count: 24, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 8], site_weights: {w1: 5, w2: 1}}
  - {<<: *video, name: slow_cities, count: 54, site_weights: {c1: 2, s1: 1}}
  - {<<: *video, name: hot, count: 4, bitrate_kbps: 24000, site_weights: {w1: 1, c1: 2, s1: 1}}
  - {<<: *video, name: small, count: 300, bitrate_kbps: 64, keyframe_ratio: 1, site_weights: {w1: 4, c1: 8, s1: 3, n1: 1}}
  - {<<: *video, name: others, count: 26, site_weights: {c2: 4, s2: 2, n1: 4, n2: 1, e1: 2, e2: 1}}
readers: [{count: 60, access_rtt_ms: 40, start_s: [8, 10], site_weights: {c1: 4, s1: 2, n1: 1, e1: 1}}]
faults:
  - {at_s: 12, type: slow_cpu, target: c1/1, slowdown_factor: 20, duration_s: 16}
  - {at_s: 13, type: slow_link, target: c1/2, bandwidth_kbps: 30000, duration_s: 15}
  - {at_s: 14, type: slow_disk, target: s1/1, disk_latency_ms: 800, duration_s: 14}
  - {at_s: 20, type: partition, target: west, peer: all}
