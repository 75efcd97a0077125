# A node receives 120 Mbit/s of copies on average. Four can receive only 50 and the others 240, which
# suffices in total even after a region is killed.
duration_s: 24
sites:
  - {name: w1, region: west}
  - {name: w2, region: west}
  - {name: w3, region: west}
  - {name: c1, region: central}
  - {name: c2, region: central}
  - {name: c3, region: central}
  - {name: n1, region: north}
  - {name: n2, region: north}
  - {name: n3, region: north}
  - {name: s1, region: south}
  - {name: s2, region: south}
  - {name: s3, region: south}
  - {name: e1, region: east}
  - {name: e2, region: east}
  - {name: e3, region: east}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - {name: bystanders, count: 120, start_s: [0, 3],
     site_weights: {c1: 3, c2: 2, c3: 1, n1: 3, n2: 2, n3: 1, s1: 3, s2: 2, s3: 1, e1: 3, e2: 2, e3: 1}}
  - {name: moved, count: 30, start_s: [0, 3], site_weights: {w1: 3, w2: 2, w3: 1}}
readers: [{count: 10, site_weights: {c1: 1, c2: 1, n1: 1, s2: 1, e2: 1}}]
faults:
  - {type: slow_link, target: "*", bandwidth_kbps: 240000, duration_s: 26}
  - {type: slow_link, target: c1, bandwidth_kbps: 50000, duration_s: 26}
  - {type: slow_link, target: n2, bandwidth_kbps: 50000, duration_s: 26}
  - {type: slow_link, target: s1, bandwidth_kbps: 50000, duration_s: 26}
  - {type: slow_link, target: e2, bandwidth_kbps: 50000, duration_s: 26}
  - {at_s: 14, type: kill, target: west}
