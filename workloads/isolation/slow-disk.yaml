# Each sync of the most central node takes 500 ms longer. It is a replica of most bystanders.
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
  - {name: bystanders, count: 45, start_s: [0, 3], site_weights: {ams: 8, sto: 3, mad: 2, ist: 2}}
  - {name: on_slow_node, count: 15, start_s: [0, 3], site_weights: {mil: 1}}
readers: [{count: 20}]
faults: [{at_s: 10, type: slow_disk, target: mil, disk_latency_ms: 500}]
