# The nodes' CPU time for 60 streams on QUIC. Compare it with transport: tcp, and with loss_percent: 1.
duration_s: 30
transport: quic
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {count: 60, keyframe_ratio: 5, access_rtt_ms: 80, bandwidth_kbps: 12000, loss_percent: 0, start_s: [0, 2]}
