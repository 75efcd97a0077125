# Links and encoders other than those of the targets.
duration_s: 40
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {name: rtt-300, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 300, bandwidth_kbps: 12000, loss_percent: 0.5}
  - {name: satellite, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 600, bandwidth_kbps: 12000}
  - {name: 30-per-second, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000, loss_percent: 1, chunk_interval_ms: 33}
  - {name: 500-kbps, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 1000, loss_percent: 1, bitrate_kbps: 500}
  - {name: 20-mbps, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 60, bandwidth_kbps: 40000, loss_percent: 0.5, bitrate_kbps: 20000}
  - {name: shallow-queue, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 9000, queue_ms: 10}
  - {name: tight-and-lossy, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 8000, loss_percent: 1}
  - {name: burst-loss, count: 2, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000, outages_s: [[8, 8.05], [11, 11.1], [14.3, 14.35], [18, 18.15], [23, 23.05], [23.3, 23.4], [30, 30.1]]}
