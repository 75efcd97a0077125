duration_s: 32
sites:
  - {name: Amsterdam, region: west}
  - {name: Milan, region: central}
  - {name: Stockholm, region: north}
  - {name: Madrid, region: south}
  - {name: Istanbul, region: east}
rtt_ms:
  - [west, central, 20]
  - [west, north, 30]
  - [west, south, 40]
  - [central, north, 50]
  - [central, south, 40]
  - [north, south, 70]
  - [north, east, 90]
  - [south, east, 120]
broadcasters: [{site_weights: {Amsterdam: 1}, start_s: 0, reconnect_to: other_region}]
readers: [{site_weights: {Istanbul: 1}, start_s: 0, start_position: beginning}]
faults:
  - {at_s: 3, type: disconnect, target: Amsterdam, duration_s: 1}
  - {at_s: 6, type: kill, target: Milan}
  - {at_s: 9, type: pause, target: Stockholm, duration_s: 20}
