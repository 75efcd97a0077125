# steady_streams_per_core of three nodes that each own 67 streams of 6 Mbps. Writes 5 GB.
duration_s: 11
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 40], [mil, sto, 30]]
broadcasters: [{count: 201, start_s: [0, 3]}]
