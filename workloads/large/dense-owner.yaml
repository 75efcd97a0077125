# One node owns 2,000 streams of 6 Mbps, and six others share their replicas. Needs about 24 cores. Writes 60 GB.
duration_s: 18
sites:
  - {name: ams, region: west}
  - {name: mil, region: central, node_count: 3}
  - {name: sto, region: north, node_count: 3}
rtt_ms: [[ams, mil, 20], [ams, sto, 40], [mil, sto, 30]]
broadcasters: [{count: 2000, start_s: [0, 9], site_weights: {ams: 1}}]
