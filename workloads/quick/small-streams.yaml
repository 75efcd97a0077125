# The CPU time of starts and takeovers: a region with 3,000 small streams is killed within 2 s.
duration_s: 22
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
  - &audio {name: moved, count: 3000, bitrate_kbps: 32, chunk_interval_ms: 250, start_s: [0, 10], site_weights: {w1: 5, w2: 1}}
  - {<<: *audio, name: others, count: 1000, site_weights: {c1: 8, c2: 2, s1: 5, s2: 1, n1: 3, n2: 1, e1: 2, e2: 1}}
readers: [{count: 50, start_s: [10, 11], site_weights: {c1: 2, n1: 1}}]
faults: [{at_s: 14, type: kill, target: west, spread_s: 2}]
