# 6 Mbps over uplinks of 12 Mbit/s that lose packets in both directions.
duration_s: 40
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {name: clean, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000}
  - {name: loss-1, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000, loss_percent: 1}
  - {name: loss-3, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 100, bandwidth_kbps: 12000, loss_percent: 3}
