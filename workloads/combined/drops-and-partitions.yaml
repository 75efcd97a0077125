# Links drop while their node's site is cut off from the other nodes, and return to that node. Its readers must leave too.
duration_s: 44
sites:
  - {name: ams, region: west, node_count: 2}
  - {name: mil, region: central, node_count: 2}
  - {name: sto, region: north, node_count: 2}
  - {name: mad, region: south, node_count: 2}
  - {name: ist, region: east, node_count: 2}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - &returning {name: blackhole, count: 60, bitrate_kbps: 300, access_rtt_ms: 40, drop_mode: blackhole, reconnect_to: same_node}
  - {<<: *returning, name: reset, drop_mode: reset}
readers: [{count: 40, zipf_exponent: 0.3}]
faults:
  - {at_s: 7, type: disconnect, target: mil, duration_s: 1, spread_s: 1.5}
  - {at_s: 8, type: partition, target: mil, duration_s: 5}
  - {at_s: 16, type: disconnect, target: sto, duration_s: 1, spread_s: 1.5}
  - {at_s: 17, type: partition, target: sto, one_way: true, duration_s: 5}
  - {at_s: 25, type: disconnect, target: ams, duration_s: 1, spread_s: 1.5}
  - {at_s: 26, type: pause, target: ams, duration_s: 8}
  - {at_s: 35, type: disconnect, target: ist, duration_s: 1, spread_s: 1.5}
  - {at_s: 36, type: partition, target: ist, duration_s: 5}
