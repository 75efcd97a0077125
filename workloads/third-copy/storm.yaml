# The region with the second copies of lost_replica stops answering. Compare max_ack_delay_ms with and
# without archive.omit_third_copy.
duration_s: 30
dns_ttl_s: 300
archive: true
sites:
  - {name: w, region: west, node_count: 2}
  - {name: c, region: central, node_count: 2}
  - {name: s, region: south, node_count: 2}
  - {name: n, region: north, node_count: 2}
  - {name: e, region: east, node_count: 2}
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters:
  - {name: moved, count: 24, start_s: [0, 4], site_weights: {w: 1}}
  - {name: lost_replica, count: 24, start_s: [0, 4], site_weights: {s: 1}}
  - {name: others, count: 24, start_s: [0, 4], site_weights: {c: 4, n: 2, e: 1}}
faults: [{at_s: 12, type: partition, target: west, peer: all}]
