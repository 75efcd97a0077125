# The nodes' CPU time for 24 streams. Compare transport: auto, tcp and quic, and loss_percent: 0 and 1.
duration_s: 20
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {count: 24, keyframe_ratio: 5, access_rtt_ms: 80, bandwidth_kbps: 12000, loss_percent: 0, transport: auto, start_s: [0, 2]}
