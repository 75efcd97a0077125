# Five disks of 18 MB/s carry 40 streams. 20 are established, and 160 more arrive in 2 s: eight times as
# many as fit. Refused encoders retry with their backlog, so the exit code is 1 unless they finish in the drain.
duration_s: 20
packets: {enabled: true}
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: established, count: 20, keyframe_ratio: 5, start_s: [0, 4], site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {name: excess, count: 160, keyframe_ratio: 5, start_s: [10, 12], stream_duration_s: 5, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
faults: [{type: slow_disk, target: "*", disk_latency_ms: 0, bandwidth_kbps: 144000}]
