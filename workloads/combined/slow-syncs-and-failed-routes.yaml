# Eight pairs of faults in turn. Each group has its second copy behind the route that fails, and its third in the site whose
# syncs have turned slow 0.5 to 4 s earlier.
duration_s: 100
sites:
  - {name: w, region: west, node_count: 2}
  - {name: c, region: central, node_count: 2}
  - {name: s, region: south, node_count: 2}
  - {name: n1, region: north, node_count: 2}
  - {name: e, region: east, node_count: 2}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - {name: north0, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [1, 2], stream_duration_s: 10, site_weights: {n1: 1}}
  - {name: central1, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [13, 14], stream_duration_s: 10, site_weights: {c: 1}}
  - {name: east2, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [25, 26], stream_duration_s: 10, site_weights: {e: 1}}
  - {name: south3, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [37, 38], stream_duration_s: 10, site_weights: {s: 1}}
  - {name: north4, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [49, 50], stream_duration_s: 10, site_weights: {n1: 1}}
  - {name: central5, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [61, 62], stream_duration_s: 10, site_weights: {c: 1}}
  - {name: east6, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [73, 74], stream_duration_s: 10, site_weights: {e: 1}}
  - {name: south7, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [85, 86], stream_duration_s: 10, site_weights: {s: 1}}
readers: [{count: 60, zipf_exponent: 0.1}]
faults:
  - {at_s: 5, type: slow_disk, target: east, disk_latency_ms: 500, duration_s: 6}
  - {at_s: 6.2, type: partition, target: north, peer: central, duration_s: 2.5}
  - {at_s: 17, type: slow_disk, target: west, disk_latency_ms: 300, duration_s: 6}
  - {at_s: 17.8, type: partition, target: central, peer: north, duration_s: 2.5}
  - {at_s: 29, type: slow_disk, target: south, disk_latency_ms: 500, duration_s: 6}
  - {at_s: 30.7, type: partition, target: east, peer: north, duration_s: 2.5}
  - {at_s: 41, type: slow_disk, target: west, disk_latency_ms: 300, duration_s: 6}
  - {at_s: 42.2, type: partition, target: south, peer: east, duration_s: 2.5}
  - {at_s: 53, type: slow_disk, target: east, disk_latency_ms: 400, duration_s: 6}
  - {at_s: 55.5, type: partition, target: north, peer: central, duration_s: 2.5}
  - {at_s: 65, type: slow_disk, target: west, disk_latency_ms: 250, duration_s: 6}
  - {at_s: 65.5, type: partition, target: central, peer: north, duration_s: 2.5}
  - {at_s: 77, type: slow_disk, target: south, disk_latency_ms: 400, duration_s: 6}
  - {at_s: 78, type: partition, target: east, peer: north, duration_s: 2.5}
  - {at_s: 89, type: slow_disk, target: west, disk_latency_ms: 300, duration_s: 6}
  - {at_s: 93, type: partition, target: south, peer: east, duration_s: 2.5}
