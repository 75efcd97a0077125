# Stored data and each stream's reconnect count grow tenfold from 170 s to 1,700 s. Writes 9 GB.
# resources[].max_rss_bytes should be flat once the bounded caches have filled, at about 600 s.
duration_s: 1700
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - &churn {name: 6mbps, count: 1, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}, drop_interval_s: 2, drop_duration_s: 0.1, reconnect_to: any}
  - {<<: *churn, name: cellular, count: 30, bitrate_kbps: 200, drop_interval_s: 0.5}
readers: [{count: 10}]
