# No node fails alone, so every handoff is a false one.
duration_s: 40
packets: {enabled: true}
dns_ttl_s: 300
sites: [{name: west}, {name: central}, {name: south}, {name: north}, {name: east}]
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - {name: deep_queue, count: 50, bitrate_kbps: 2000, keyframe_ratio: 10, access_rtt_ms: 60, bandwidth_kbps: 2400, queue_ms: 2000}
  - {name: lossy, count: 50, bitrate_kbps: 500, keyframe_ratio: 5, access_rtt_ms: 100, loss_percent: 3}
faults: [{at_s: 25, type: pause, target: "*", duration_s: 3}]
