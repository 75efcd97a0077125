# ams/1 owns 600 streams when it is paused for 20 s, with their data in its sockets. It wakes
# while the same 600 are being handed off a second time.
duration_s: 38
sites:
  - {name: ams, region: west}
  - {name: mil, region: central}
  - {name: sto, region: north}
  - {name: mad, region: south}
  - {name: ist, region: east}
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters:
  - {name: zombie_6mbps, count: 20, site_weights: {ams: 1}, reconnect_to: other_site}
  - {name: zombie, count: 580, bitrate_kbps: 300, site_weights: {ams: 1}, reconnect_to: other_site}
  - {name: bystander, count: 200, bitrate_kbps: 300, site_weights: {mil: 5, sto: 3, mad: 2, ist: 2}}
readers: [{count: 100, site_weights: {mil: 5, sto: 3, mad: 2, ist: 2}}]
faults:
  - {at_s: 10, type: pause, target: ams/1, duration_s: 20}
  - {at_s: 29.9, type: disconnect, target: ams, duration_s: 0.01, spread_s: 0.1}
