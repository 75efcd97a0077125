# One fault of every kind in the smallest cluster, where each site holds a copy of everything.
duration_s: 50
sites: [{name: ams}, {name: mil}, {name: ist}]
rtt_ms: [[ams, mil, 20], [ams, ist, 120]]
broadcasters:
  - &churn {name: 6mbps, count: 4, site_weights: {ams: 5, mil: 2, ist: 1}, drop_interval_s: 8, reconnect_to: any}
  - {<<: *churn, name: delay, count: 40, bitrate_kbps: 200, drop_mode: delay}
  - {<<: *churn, name: no_drops, count: 40, bitrate_kbps: 200, drop_interval_s: 0}
readers: [{count: 40}]
faults:
  - {at_s: 6, type: partition, target: ams, duration_s: 4}
  - {at_s: 12, type: partition, target: mil, one_way: true, duration_s: 3}
  - {at_s: 18, type: kill, target: ams, disk: old, duration_s: 2}
  - {at_s: 24, type: pause, target: mil, duration_s: 6}
  - {at_s: 32, type: slow_disk, target: ams, duration_s: 3}
  - {at_s: 37, type: kill, target: ams, disk: empty, duration_s: 2}
  - {at_s: 44, type: kill, target: "*", duration_s: 1}
site_loss_audit: true
