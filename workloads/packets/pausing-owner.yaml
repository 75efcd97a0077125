# An owner that pauses for 300 ms every 3 s. Its streams should leave it, and return ever more rarely.
duration_s: 80
packets: {enabled: true}
dns_ttl_s: 300
sites: [{name: west}, {name: central}, {name: south}, {name: north}, {name: east}]
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters: [{count: 4, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {west: 1}}]
faults:
  - &pause {at_s: 8, type: pause, target: west, duration_s: 0.3}
  - {<<: *pause, at_s: 11}
  - {<<: *pause, at_s: 14}
  - {<<: *pause, at_s: 17}
  - {<<: *pause, at_s: 20}
  - {<<: *pause, at_s: 23}
  - {<<: *pause, at_s: 26}
  - {<<: *pause, at_s: 29}
  - {<<: *pause, at_s: 32}
  - {<<: *pause, at_s: 35}
  - {<<: *pause, at_s: 38}
  - {<<: *pause, at_s: 41}
  - {<<: *pause, at_s: 44}
  - {<<: *pause, at_s: 47}
  - {<<: *pause, at_s: 50}
  - {<<: *pause, at_s: 53}
  - {<<: *pause, at_s: 56}
  - {<<: *pause, at_s: 59}
  - {<<: *pause, at_s: 62}
  - {<<: *pause, at_s: 65}
  - {<<: *pause, at_s: 68}
  - {<<: *pause, at_s: 71}
  - {<<: *pause, at_s: 74}
  - {<<: *pause, at_s: 77}
