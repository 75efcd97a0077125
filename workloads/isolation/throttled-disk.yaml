# One of 20 servers, in the busiest city, is left with under a fifth of the disk throughput that it needs. It writes 2 GB.
duration_s: 22
sites:
  - {name: w1, region: west, node_count: 4}
  - {name: c1, region: central}
  - {name: c2, region: central, node_count: 3}
  - {name: s1, region: south, node_count: 4}
  - {name: n1, region: north, node_count: 4}
  - {name: e1, region: east, node_count: 4}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - &video {name: owned, count: 10, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 6], site_weights: {c1: 1}}
  - {<<: *video, name: bystanders, count: 60, bitrate_kbps: 1500, site_weights: {w1: 2, c2: 2, s1: 1, n1: 4, e1: 1}}
faults: [{at_s: 12, type: shared_disk, target: c1, bandwidth_kbps: 12000}]
