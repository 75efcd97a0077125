# The busiest route silently stops for 6 s. Bystanders have replicas at both of its ends.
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
  - {name: bystanders, count: 21, start_s: [0, 3], site_weights: {sto: 3, mad: 2, ist: 2}}
  - {name: on_route, count: 39, start_s: [0, 3], site_weights: {ams: 8, mil: 5}}
readers: [{count: 20}]
faults: [{at_s: 10, type: partition, target: ams, peer: mil, duration_s: 6}]
