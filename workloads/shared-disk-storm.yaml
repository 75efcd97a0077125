# From 12 to 30 s, all nodes share a disk that carries 2.3 copies of the 80 streams. A region dies at 18 s.
# It writes 7 GB. Run it on tmpfs, where the injected limit is the only one.
duration_s: 44
sites:
  - {name: w1, region: west, node_count: 2}
  - {name: c1, region: central, node_count: 2}
  - {name: s1, region: south, node_count: 2}
  - {name: n1, region: north, node_count: 2}
  - {name: e1, region: east, node_count: 2}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - &video {name: moved, count: 16, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 6], site_weights: {w1: 1}}
  - {<<: *video, name: others, count: 64, site_weights: {c1: 5, s1: 3, n1: 2, e1: 2}}
faults:
  - {at_s: 12, type: shared_disk, target: "*", bandwidth_kbps: 1104000, duration_s: 18}
  - {at_s: 18, type: kill, target: west}
