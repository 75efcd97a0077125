# Slow, nearly full uplinks with large keyframes and no faults: every reconnect is a false one.
duration_s: 40
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: 6mbps, count: 20, bandwidth_kbps: 6400, access_rtt_ms: 80, keyframe_ratio: 10,
     site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {name: 1mbps, count: 20, bitrate_kbps: 950, bandwidth_kbps: 1000, access_rtt_ms: 300, keyframe_ratio: 20}
  - {name: satellite, count: 10, bitrate_kbps: 240, bandwidth_kbps: 256, access_rtt_ms: 600, chunk_interval_ms: 2000}
readers: [{count: 20}]
