# The commit interval

## Problem

Profiles of the transport and the chunk store showed that much of their CPU is paid per batch, in
system calls and wake-ups. A longer `commit_interval` makes fewer batches, but every ack waits for one
batch to a peer and one sync, and the encoder must resend whatever is uncommitted when its node dies.

## Options

```sh
baton bench --workload cpu-15s.yaml --node-config 'commit_interval: 40ms'
```

The workload is `cpu.yaml` (162 MB/s) with `duration_s: 15` and `start_s: [0, 2]`, at c2f779a. Cells are
three alternating runs. Other jobs used a few of the 32 cores at times, most in the third round.
Uncommitted bytes are `baton_uncommitted_bytes` summed over the nodes, as the mean of 12 samples.

| Interval | Streams per core | Ack p50 ms | Ack p99 ms | Uncommitted MB |
|---|---|---|---|---|
| 2 ms | 60.5 / 55.3 / 59.5 | 27 / 28 / 35 | 88 / 89 / 98 | 5.9 / 6.1 / 6.7 |
| 10 ms (chosen) | 80.6 / 73.1 / 77.6 | 38 / 39 / 38 | 99 / 99 / 99 | 7.4 / 7.6 / 7.4 |
| 40 ms | 103.1 / 104.0 / 96.8 | 70 / 69 / 72 | 139 / 136 / 143 | 12.2 / 11.3 / 11.9 |

No run had a violation. Bytes to disk per acked byte were 3.01 to 3.04 throughout.

## Choice

The farthest site is 80 ms from another region, so the ack target is a p99 of 105 ms. 10 ms is the
longest of the three intervals that meets it. By the medians, 2 ms saves 10 ms and costs 23% of the
streams per core; 40 ms gains 33% and costs 40 ms at p99. Uncommitted video per stream is about 38,
46 and 73 ms, less than one chunk, so it did not affect the choice.

The interval stays a setting, because an operator who is short of CPU may prefer 40 ms.

## Miss

The interval alone does not reach the target of 120 streams per core. With a quarter as many batches,
three quarters of the CPU time remains.
