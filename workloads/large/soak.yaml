# 30 minutes of churn with retention and archiving. Every series in resources[] but the CPU total should be flat.
duration_s: 1800
retention_s: 120
archive: true
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - &churn {name: 6mbps, count: 15, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}, drop_interval_s: 60, reconnect_to: any}
  - {<<: *churn, name: no_drops, count: 5, drop_interval_s: 0}
  - {<<: *churn, name: cellular, count: 200, bitrate_kbps: 200, drop_interval_s: 20, drop_mode: delay, access_rtt_ms: 50}
  - {<<: *churn, name: short, count: 3600, bitrate_kbps: 200, start_s: [0, 1790], stream_duration_s: [5, 60], drop_mode: blackhole}
readers: [{count: 40}, {count: 1800, zipf_exponent: 0}]
