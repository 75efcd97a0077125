# 300 streams are admitted, then 900 more arrive: twice what one disk carries. Writes up to 20 GB.
# The exit code is 1 if refused streams do not finish in the drain. Evaluate the admitted group.
duration_s: 16
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: admitted, count: 300, start_s: [0, 3], site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {name: excess, count: 900, start_s: [8, 14], site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
readers: [{count: 20}]
