# Uplinks that are nearly full behind a deep queue, or very lossy. No stream should change its node.
duration_s: 40
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {name: deep-queue, count: 25, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 6800, queue_ms: 2000}
  - {name: loss-3, count: 25, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 100, bandwidth_kbps: 12000, loss_percent: 3}
