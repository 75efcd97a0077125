# Three nodes own 500 streams of 6 Mbps each, and one of them becomes silent. Needs about 24 cores. Writes 40 GB.
duration_s: 17
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
rtt_ms: [[ams, mil, 20], [ams, sto, 40], [mil, sto, 30]]
broadcasters:
  - {name: moved, count: 500, start_s: [0, 6], site_weights: {ams: 1}}
  - {name: lost_replica, count: 1000, start_s: [0, 6], site_weights: {mil: 1, sto: 1}}
faults: [{at_s: 11, type: partition, target: west, peer: all}]
