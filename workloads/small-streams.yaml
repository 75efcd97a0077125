# The CPU time of many small streams, which is mostly timers and wake-ups.
duration_s: 30
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {count: 2000, bitrate_kbps: 32, chunk_interval_ms: 250}
