# 1,000 readers of one stream. Compare its acks with those of the unread streams in its city.
duration_s: 25
sites:
  - {name: ams, region: west, node_count: 2}
  - {name: mil, region: central, node_count: 2}
  - {name: sto, region: north, node_count: 2}
  - {name: mad, region: south, node_count: 2}
  - {name: ist, region: east, node_count: 2}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: hot, site_weights: {ams: 1}, start_s: 0}
  - {name: unread, count: 4, site_weights: {ams: 1}}
readers: [{count: 1000, zipf_exponent: 100, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}]
