# The hot streams have their second copy in mil and their third in sto. Soon after the syncs of sto turn slow, the route
# to mil fails, beside a burst of new streams and the backlogs of others.
duration_s: 30
sites:
  - {name: ams, region: west, node_count: 2}
  - {name: mil, region: central, node_count: 2}
  - {name: sto, region: north, node_count: 2}
  - {name: mad, region: south, node_count: 2}
  - {name: ist, region: east, node_count: 2}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: hot, count: 8, bitrate_kbps: 2000, chunk_interval_ms: 40, keyframe_ratio: 5, start_s: [0, 2], site_weights: {ams: 1}}
  - {name: steady, count: 40, bitrate_kbps: 600, start_s: [0, 3], site_weights: {mil: 1, sto: 1, mad: 1}}
  - {name: burst, count: 150, bitrate_kbps: 300, start_s: [17, 19], stream_duration_s: 8}
  - {name: backlog, count: 4, bitrate_kbps: 3000, start_s: [0, 2], site_weights: {ist: 1}, reconnect_to: other_site}
readers: [{count: 60, zipf_exponent: 1.2}]
faults:
  - {at_s: 4, type: disconnect, target: ist, duration_s: 12}
  - {at_s: 18.4, type: slow_disk, target: sto, disk_latency_ms: 400, duration_s: 8}
  - {at_s: 19, type: partition, target: ams, peer: mil, duration_s: 6}
