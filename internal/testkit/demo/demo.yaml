# demo.go adds the faults whose target is the current owner.
duration_s: 35
sites:
  - {name: Amsterdam, region: west}
  - {name: Milan, region: central}
  - {name: Stockholm, region: north}
  - {name: Madrid, region: south}
  - {name: Istanbul, region: east}
rtt_ms:
  - [west, central, 20]
  - [west, north, 60]
  - [west, south, 60]
  - [central, north, 60]
  - [central, south, 60]
  - [north, south, 70]
  - [north, east, 90]
  - [south, east, 120]
broadcasters: [{site_weights: {Amsterdam: 1}, start_s: 0, reconnect_to: other_region}]
readers: [{site_weights: {Istanbul: 1}, start_s: 0, start_position: beginning}]
faults:
  - {at_s: 3, type: disconnect, target: Amsterdam, duration_s: 1}
