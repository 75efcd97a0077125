# Streams of one chunk per second. The busiest route fails silently, and later a replica that owns
# no stream. See established_ack_delay_ms.
duration_s: 30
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
  - &sparse {name: 6mbps, count: 20, chunk_interval_ms: 1000, start_s: [0, 3], site_weights: {ams: 8, sto: 3, mad: 2, ist: 2}}
  - {<<: *sparse, name: 64kbps, bitrate_kbps: 64}
faults:
  - {at_s: 8, type: partition, target: ams, peer: mil, duration_s: 5}
  - {at_s: 20, type: partition, target: mil, peer: all, duration_s: 6}
