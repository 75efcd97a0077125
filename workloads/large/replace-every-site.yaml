# Grow from 5 to 10 sites, then remove the original 5 and erase their disks, with a kill during each change.
duration_s: 90
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
  - {name: lon, region: west}
  - {name: fra, region: central}
  - {name: osl, region: north}
  - {name: lis, region: south}
  - {name: ath, region: east}
rtt_ms: [[west, central, 20], [west, north, 30], [west, south, 40], [central, north, 50],
         [central, south, 40], [north, south, 70], [north, east, 90], [south, east, 120]]
broadcasters:
  - &live {name: 6mbps, count: 10, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}
  - {<<: *live, name: churn, count: 200, bitrate_kbps: 200, drop_interval_s: 15, reconnect_to: any}
  - {<<: *live, name: ended_early, count: 200, bitrate_kbps: 200, stream_duration_s: 3}
readers: [{count: 50}]
faults:
  - {at_s: 10, type: add, target: lon}
  - {at_s: 10, type: add, target: fra}
  - {at_s: 10, type: add, target: osl}
  - {at_s: 10, type: add, target: lis}
  - {at_s: 10, type: add, target: ath}
  - {at_s: 10.5, type: kill, target: mil, duration_s: 5}
  - {at_s: 35, type: remove, target: ams}
  - {at_s: 35, type: remove, target: mil}
  - {at_s: 35, type: remove, target: sto}
  - {at_s: 35, type: remove, target: mad}
  - {at_s: 35, type: remove, target: ist}
  - {at_s: 35.5, type: kill, target: fra, duration_s: 5}
site_loss_audit: true
