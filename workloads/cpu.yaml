# streams_per_core for ingest alone: 200 streams of 6 Mbps and a few hot ones. Writes 14 GB.
duration_s: 30
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: 6mbps, count: 200, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {name: 24mbps, count: 4, bitrate_kbps: 24000, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
