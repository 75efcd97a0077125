# A site pauses while readers connect to it, so some have sent their request and have no response.
duration_s: 18
sites:
  - {name: ams, region: west, node_count: 2}
  - {name: mil, region: central, node_count: 2}
  - {name: sto, region: north, node_count: 2}
  - {name: mad, region: south, node_count: 2}
  - {name: ist, region: east, node_count: 2}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters: [{count: 40, bitrate_kbps: 300, start_s: [0, 2], site_weights: {ams: 1, mil: 1, sto: 1, mad: 1}}]
readers: [{count: 100, zipf_exponent: 0.3, start_s: [5, 6], access_rtt_ms: 40, site_weights: {ist: 1}}]
faults: [{at_s: 5.8, type: pause, target: ist, duration_s: 10}]
