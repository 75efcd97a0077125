# A region is cut off without a reset, and stays in DNS. 10 streams of 6 Mbps per server.
duration_s: 24
packets: {enabled: true}
dns_ttl_s: 300
sites:
  - {name: w1, region: west, node_count: 3}
  - {name: w2, region: west, node_count: 2}
  - {name: w3, region: west, node_count: 1}
  - {name: c1, region: central, node_count: 3}
  - {name: c2, region: central, node_count: 2}
  - {name: c3, region: central, node_count: 1}
  - {name: s1, region: south, node_count: 3}
  - {name: s2, region: south, node_count: 2}
  - {name: s3, region: south, node_count: 1}
  - {name: n1, region: north, node_count: 3}
  - {name: n2, region: north, node_count: 2}
  - {name: n3, region: north, node_count: 1}
  - {name: e1, region: east, node_count: 3}
  - {name: e2, region: east, node_count: 2}
  - {name: e3, region: east, node_count: 1}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100], [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - {name: moved, count: 60, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 8], site_weights: {w1: 3, w2: 2, w3: 1}}
  - {name: neighbors, count: 120, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 8], site_weights: {c1: 3, c2: 2, c3: 1, s1: 3, s2: 2, s3: 1}}
  - {name: distant, count: 120, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 8], site_weights: {n1: 3, n2: 2, n3: 1, e1: 3, e2: 2, e3: 1}}
readers:
  - {name: elsewhere, count: 45, access_rtt_ms: 40, start_s: [8, 10], site_weights: {c1: 1, n1: 1, e1: 1}}
  - {name: cut_off, count: 15, access_rtt_ms: 40, start_s: [8, 10], site_weights: {w1: 1}}
faults: [{at_s: 16, type: partition, target: west, peer: all}]
