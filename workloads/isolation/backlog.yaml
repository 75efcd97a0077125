# 20 encoders return after 10 s with 7.5 MB each, to disks of 54 MB/s. Bystanders own and replicate
# streams on the same nodes.
duration_s: 24
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: bystanders, count: 50, start_s: [0, 3], site_weights: {ams: 8, mil: 5, sto: 3, ist: 2}}
  - {name: backlog, count: 20, start_s: [0, 3], site_weights: {mad: 1}, reconnect_to: other_site}
readers: [{count: 20}]
faults:
  - {type: slow_disk, target: "*", disk_latency_ms: 0, bandwidth_kbps: 432000}
  - {at_s: 8, type: disconnect, target: mad, duration_s: 10}
