# c/1 is wiped when it holds 1.2 GB, and repaired over 80 ms through a link of 400 Mbit/s, on which
# live streams also commit. See seconds[].ack_delay_ms and resources[].total_repaired_bytes.
duration_s: 75
packets: {enabled: true, loss_percent: 0.1}
sites: [{name: a}, {name: b}, {name: c}]
rtt_ms: [[a, c, 80], [b, c, 80], [a, b, 120]]
broadcasters:
  - {name: fill, count: 20, bitrate_kbps: 24000, site_weights: {c: 1}, start_s: [0, 2], stream_duration_s: 20}
  - {name: live, count: 10, keyframe_ratio: 5, site_weights: {a: 1, b: 1}, start_s: [26, 28]}
faults:
  - {at_s: 23, type: kill, target: c/1, disk: empty, duration_s: 1}
  - {at_s: 23, type: slow_link, target: c/1, bandwidth_kbps: 400000, duration_s: 52}
