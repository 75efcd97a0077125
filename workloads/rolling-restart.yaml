# SIGTERM and restart of every node in turn.
duration_s: 50
sites:
  - {name: ams, region: west, node_count: 2}
  - {name: mil, region: central, node_count: 2}
  - {name: sto, region: north, node_count: 2}
  - {name: mad, region: south, node_count: 2}
  - {name: ist, region: east, node_count: 2}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: 6mbps, count: 40, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {name: 300kbps, count: 300, bitrate_kbps: 300, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
readers: [{count: 50}]
faults: [{at_s: 10, type: terminate, target: "*", spread_s: 40, duration_s: 1}]
