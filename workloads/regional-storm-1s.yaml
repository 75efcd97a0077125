# regional-storm.yaml, with all 8,000 broadcasters moving within 1 s.
duration_s: 28
sites:
  - {name: w1, region: west, node_count: 2}
  - {name: w2, region: west, node_count: 2}
  - {name: w3, region: west, node_count: 2}
  - {name: w4, region: west, node_count: 2}
  - {name: w5, region: west, node_count: 2}
  - {name: w6, region: west, node_count: 2}
  - {name: c1, region: central, node_count: 2}
  - {name: c2, region: central, node_count: 2}
  - {name: c3, region: central, node_count: 2}
  - {name: c4, region: central, node_count: 2}
  - {name: c5, region: central, node_count: 2}
  - {name: c6, region: central, node_count: 2}
  - {name: s1, region: south, node_count: 2}
  - {name: s2, region: south, node_count: 2}
  - {name: s3, region: south, node_count: 2}
  - {name: s4, region: south, node_count: 2}
  - {name: s5, region: south, node_count: 2}
  - {name: s6, region: south, node_count: 2}
  - {name: n1, region: north, node_count: 2}
  - {name: n2, region: north, node_count: 2}
  - {name: n3, region: north, node_count: 2}
  - {name: n4, region: north, node_count: 2}
  - {name: n5, region: north, node_count: 2}
  - {name: n6, region: north, node_count: 2}
  - {name: e1, region: east, node_count: 2}
  - {name: e2, region: east, node_count: 2}
  - {name: e3, region: east, node_count: 2}
  - {name: e4, region: east, node_count: 2}
  - {name: e5, region: east, node_count: 2}
  - {name: e6, region: east, node_count: 2}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - {name: moved_6mbps, count: 20, site_weights: {w1: 8, w2: 4, w3: 3, w4: 2, w5: 2, w6: 1}}
  - {name: moved, count: 8000, bitrate_kbps: 32, chunk_interval_ms: 250, start_s: [0, 10],
     site_weights: {w1: 8, w2: 4, w3: 3, w4: 2, w5: 2, w6: 1}}
  - {name: lost_replica, count: 1500, bitrate_kbps: 32, chunk_interval_ms: 250, start_s: [0, 10],
     site_weights: {c1: 8, c2: 4, c3: 3, c4: 2, c5: 2, c6: 1, s1: 8, s2: 4, s3: 3, s4: 2, s5: 2, s6: 1}}
  - {name: unaffected, count: 500, bitrate_kbps: 32, chunk_interval_ms: 250, start_s: [0, 10],
     site_weights: {n1: 8, n2: 4, n3: 3, n4: 2, n5: 2, n6: 1, e1: 8, e2: 4, e3: 3, e4: 2, e5: 2, e6: 1}}
readers:
  - {count: 100, site_weights: {c1: 8, c2: 4, c3: 3, c4: 2, c5: 2, c6: 1, n1: 8, n2: 4, n3: 3, n4: 2, n5: 2, n6: 1}}
faults: [{at_s: 18, type: kill, target: west, spread_s: 1}]
