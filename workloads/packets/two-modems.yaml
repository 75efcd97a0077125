# 6 Mbps over two modems that go silent in turn, are each too slow alone, or are unequal.
duration_s: 40
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {name: alternating, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     interfaces: [{access_rtt_ms: 80, bandwidth_kbps: 10000, outages_s: [[10, 15], [26, 30]]},
                  {access_rtt_ms: 80, bandwidth_kbps: 10000, outages_s: [[18, 23], [32, 37]]}]}
  - {name: narrow, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     interfaces: [{access_rtt_ms: 80, bandwidth_kbps: 4500},
                  {access_rtt_ms: 80, bandwidth_kbps: 4500}]}
  - {name: unequal, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     interfaces: [{access_rtt_ms: 40, bandwidth_kbps: 5500},
                  {access_rtt_ms: 200, bandwidth_kbps: 3000, loss_percent: 0.5}]}
  - {name: fast-and-slow, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     interfaces: [{access_rtt_ms: 40, bandwidth_kbps: 20000},
                  {access_rtt_ms: 300, bandwidth_kbps: 500, queue_ms: 1000}]}
