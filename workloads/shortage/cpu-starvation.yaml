# All nodes get a fortieth of their CPU time for 5 s.
duration_s: 65
packets: {enabled: true}
dns_ttl_s: 300
sites: [{name: west, node_count: 2}, {name: central, node_count: 2}, {name: south, node_count: 2},
        {name: north, node_count: 2}, {name: east, node_count: 2}]
rtt_ms: [[west, central, 80], [west, south, 80], [west, north, 100], [west, east, 120], [central, south, 100],
         [central, north, 40], [central, east, 100], [south, north, 110], [south, east, 90], [north, east, 60]]
broadcasters: [{count: 25, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [2, 10]}]
readers: [{count: 5, access_rtt_ms: 40, start_s: [10, 12]}]
faults: [{type: slow_cpu, target: "*", at_s: 22, duration_s: 5, slowdown_factor: 40}]
