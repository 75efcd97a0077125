# Ten minutes without a fault. Compare inter_site_byte_ratio with and without archive.omit_third_copy.
duration_s: 600
archive: true
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters: [{name: live, count: 10, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}]
