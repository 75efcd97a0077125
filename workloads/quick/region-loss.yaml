# A region is cut off without a reset, and stays in DNS. It runs on packets, and writes 6 GB.
duration_s: 22
packets: {enabled: true}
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
  - &video {name: moved, count: 40, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 8], site_weights: {w1: 5, w2: 1}}
  - {<<: *video, name: others, count: 110, site_weights: {c1: 8, c2: 2, s1: 5, s2: 1, n1: 3, n2: 1, e1: 2, e2: 1}}
readers: [{count: 40, access_rtt_ms: 40, start_s: [8, 10], site_weights: {w1: 1, c1: 2, n1: 1, e1: 1}}]
faults: [{at_s: 14, type: partition, target: west, peer: all}]
