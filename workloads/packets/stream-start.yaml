# startup_ack_delay_ms of streams that begin with a 312 KB keyframe, 40 ms from their nodes.
duration_s: 15
packets: {enabled: true}
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters: [{count: 50, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}]
