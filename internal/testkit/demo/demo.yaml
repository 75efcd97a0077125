# Each fault must hit the current owner. Amsterdam and Milan are by far the nearest pair, so each is the
# standby of the other. A client connects to its standby within 2 s, before the next fault.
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
  - {at_s: 8, type: kill, target: Milan}
  - {at_s: 12, type: pause, target: Amsterdam, duration_s: 20}
