# 60 streams are admitted, then 180 more arrive in 2 s: twice what five disks of 54 MB/s carry.
# Refused encoders keep their chunks, and send them once the others have ended.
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
  - {name: bystanders, count: 60, start_s: [0, 3], site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {name: burst, count: 180, start_s: [8, 10], site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
readers: [{count: 20}]
faults: [{type: slow_disk, target: "*", disk_latency_ms: 0, bandwidth_kbps: 432000}]
