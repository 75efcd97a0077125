# Normal operation: ack latency and read lag without faults.
duration_s: 30
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: ams, count: 24, site_weights: {ams: 1}}
  - {name: mil, count: 15, site_weights: {mil: 1}}
  - {name: sto, count: 9, site_weights: {sto: 1}}
  - {name: mad, count: 6, site_weights: {mad: 1}}
  - {name: ist, count: 6, site_weights: {ist: 1}}
  - {name: 4k_keyframes, count: 2, bitrate_kbps: 25000, keyframe_ratio: 6, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
readers: [{count: 100}]
