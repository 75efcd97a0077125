# Uplinks of 12 Mbit/s that go silent, and return with the same or a new address.
duration_s: 60
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - {name: drop-0.2s, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000, drop_mode: blackhole, drop_interval_s: 10, drop_duration_s: 0.2}
  - {name: drop-2s, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000, drop_mode: blackhole, drop_interval_s: 15, drop_duration_s: 2}
  - {name: drop-20s, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000, drop_mode: blackhole, drop_interval_s: 40, drop_duration_s: 20}
  - {name: new-address, count: 4, keyframe_ratio: 5, site_weights: {ams: 1},
     access_rtt_ms: 80, bandwidth_kbps: 12000, drop_mode: new_address, drop_interval_s: 10, drop_duration_s: 0.2}
