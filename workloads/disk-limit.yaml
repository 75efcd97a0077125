# The bitrate of 450 streams of 6 Mbps, with three copies on one disk: 1 GB/s. Writes 18 GB.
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
  - {name: 6mbps, count: 434, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {name: 24mbps, count: 4, bitrate_kbps: 24000, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
