# Owners that are alive but cannot commit, one after another, each with steady and with dropping uplinks.
duration_s: 44
packets: {enabled: true}
dns_ttl_s: 300
sites: [{name: west}, {name: central}, {name: south}, {name: north}, {name: east}]
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - {name: paused, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {west: 1}}
  - {name: paused_drops, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {west: 1},
     drop_interval_s: 4, drop_duration_s: 0.2}
  - {name: no_quorum, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {central: 1}}
  - {name: no_quorum_drops, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {central: 1},
     drop_interval_s: 4, drop_duration_s: 0.2}
  - {name: one_way, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {south: 1}}
  - {name: one_way_drops, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {south: 1},
     drop_interval_s: 4, drop_duration_s: 0.2}
  - {name: slow_disk, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {east: 1}}
  - {name: slow_disk_drops, count: 5, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {east: 1},
     drop_interval_s: 4, drop_duration_s: 0.2}
faults:
  - {at_s: 9, type: pause, target: west, duration_s: 5}
  - {at_s: 18, type: partition, target: central, duration_s: 5}
  - {at_s: 27, type: partition, target: south, one_way: true, duration_s: 5}
  - {at_s: 36, type: slow_disk, target: east, disk_latency_ms: 800, duration_s: 5}
