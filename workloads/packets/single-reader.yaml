# One reader, 80 ms from every copy, reads a backlog of 600 MB. The maximum of read_lag_ms is its time.
duration_s: 25
packets: {enabled: true}
sites: [{name: a}, {name: b}, {name: c}, {name: d}]
rtt_ms: [[a, b, 10], [a, c, 10], [b, c, 10]]
broadcasters: [{bitrate_kbps: 200000, chunk_interval_ms: 4, start_s: 0, site_weights: {a: 1}}]
readers: [{start_s: 24, start_position: beginning, site_weights: {d: 1}}]
