# Uplinks of 12 Mbit/s that go silent for 20 s, and return with the same or a new address.
duration_s: 65
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters:
  - &link {name: same-address, count: 6, keyframe_ratio: 5, site_weights: {ams: 1}, start_s: [0, 2],
           access_rtt_ms: 80, bandwidth_kbps: 12000, drop_mode: blackhole}
  - {<<: *link, name: new-address, drop_mode: new_address}
faults:
  - {type: disconnect, target: ams, at_s: 12, spread_s: 2, duration_s: 20}
