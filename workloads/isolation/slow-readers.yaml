# 200 readers receive 4 Mbps of streams of 6 Mbps, and share streams and nodes with the bystanders.
duration_s: 20
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: bystanders, count: 40, start_s: [0, 3], site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
readers:
  - {name: bystander_readers, count: 40}
  - {name: slow_readers, count: 200, bandwidth_kbps: 4000}
