# The links between sites are 60% full, and fall to a twentieth of their rate for 5 s.
duration_s: 65
packets: {enabled: true}
dns_ttl_s: 300
sites: [{name: west}, {name: central}, {name: south}, {name: north}, {name: east}]
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters: [{count: 10, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 6]}]
readers: [{count: 2, access_rtt_ms: 40, start_s: [6, 8]}]
faults:
  - {type: slow_link, target: "*", duration_s: 70, bandwidth_kbps: 40000}
  - {type: slow_link, target: "*", at_s: 30, duration_s: 5, bandwidth_kbps: 2000}
