# steady_streams_per_core while one node owns 500 streams of 6 Mbps, and two hold their copies. Writes 15 GB.
duration_s: 16
packets: {enabled: true}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 40], [mil, sto, 30]]
broadcasters: [{count: 500, start_s: [0, 6], site_weights: {ams: 1}}]
