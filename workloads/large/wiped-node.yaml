# ams/1 is wiped when it holds 10 GB, and repaired under live load. Writes 45 GB.
# Compare seconds[].ack_delay_ms from 69 to 77 s with the rest, and see resources[].total_repaired_bytes.
duration_s: 150
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: fill, count: 200, site_weights: {ams: 1}, start_s: [0, 1], stream_duration_s: 67}
  - {name: live, count: 40, site_weights: {mil: 5, sto: 3, mad: 2, ist: 2}}
faults: [{at_s: 78, type: kill, target: ams/1, disk: empty, duration_s: 3}]
